#include "rivals/children.h"

#include <algorithm>

namespace tidemesh::lab {
namespace {

constexpr Duration kChildLapse = 4s;
constexpr Duration kAnswerMayWait = 20ms;  // for a symbol to share a datagram with
// A child that relays is served as if its deadline were this much nearer.
constexpr Duration kOnwardHop = 40ms;
constexpr Duration kAskingDelay = 10ms;  // for a loss to be noticed
constexpr size_t kDatagramHeaderBytes = 52;
constexpr double kUsualFrameSymbols = 1.86;  // of video: journal/generation-size.md

// How many of a child's share have been sent by the time that the rank is `rank`.
size_t due(size_t share, size_t rank, size_t size) { return rank == size ? share : std::min(share, rank); }

}  // namespace

void Children::handle_adopt(Instant now, Peer from, Stream& stream, const Adopt& adopt, Rate promised) {
  const std::optional<ClockInterval> clock = stream.clock_at(now);
  if (!clock || stream.depth == kNoDepth) return;  // not fed yet, so neither yes nor no

  const auto known = std::ranges::count_if(
      stream.children, [&](const Child& child) { return child.peer == from && child.slot == adopt.slot; });
  const bool fits =
      known || promised + cost_per_child(stream) <= context_.uplink.state().capacity * rules_.budget;
  const bool agrees = fits && stream.depth < adopt.above_depth && stream.depth <= rules_.deepest_parent;
  handle_release(from, stream, {adopt.stream, adopt.slot});
  if (agrees) {
    stream.children.push_back({from, adopt.slot, adopt.above_depth != kNoDepth, now});
    context_.mesh.want_link(now, from);  // or a server with hundreds of viewers would close it as surplus
  }
  const Answer answer{stream.id, adopt.slot, agrees ? stream.depth : kNoDepth, *clock};
  context_.uplink.send_control(now, from, write_note(answer), kAnswerMayWait);
}

void Children::handle_release(Peer from, Stream& stream, const Release& release) const {
  std::erase_if(stream.children,
                [&](const Child& child) { return child.peer == from && child.slot == release.slot; });
}

void Children::drop_silent(Instant now, Stream& stream) const {
  std::erase_if(stream.children, [&](const Child& child) { return now - child.heard_at > kChildLapse; });
}

Rate Children::cost_per_child(const Stream& stream) const {
  const double symbols = track_of(stream.id) == Track::video ? kUsualFrameSymbols : 1;
  return stream.rate * ((1 + rules_.spares / symbols) / static_cast<double>(rules_.parents));
}

void Children::push(Instant now, const Stream& stream, Frame& frame, size_t generation, size_t rank_before,
                    ByteView record) {
  if (stream.children.empty()) return;
  Assembly& assembly = *frame.assembly;
  const size_t size = assembly.generation(generation).size();
  const size_t rank = assembly.generation(generation).rank();
  const FrameNumber number = assembly.header().number;
  const Instant expires = frame.sent_at + usable(context_.deadline);
  const SharedBytes as_it_came =
      rules_.recodes || record.empty() ? nullptr : share({record.begin(), record.end()});

  for (const Child& child : stream.children) {
    // A child's parents deal the symbols out in turn, and agree on the fraction of a spare without talking.
    const size_t total = size + static_cast<size_t>(spares_for(stream, child) + to_unit(scramble(number)));
    const size_t turn = (child.slot + number) % rules_.parents;
    const size_t its_share = (total + rules_.parents - 1 - turn) / rules_.parents;
    const Instant last_chance = expires - context_.mesh.link(child.peer).base_rtt / 2;
    for (size_t i = due(its_share, rank_before, size); i < due(its_share, rank, size); ++i) {
      const bool spare = turn + i * rules_.parents >= size;
      const Parcel parcel{
          child.peer, spare ? Parcel::Purpose::parity : Parcel::Purpose::needed,
          last_chance - (child.relays ? kOnwardHop : 0ms), last_chance,
          as_it_came && !spare ? as_it_came : assembly.fresh_symbol(generation, false, random_)};
      const Instant leaves_at = enqueue(now, parcel);
      if (rules_.ask_after) frame.pushes.emplace_back(child.peer, leaves_at);
    }
  }
}

double Children::spares_for(const Stream& stream, const Child& child) const {
  const Duration rtt = context_.mesh.link(child.peer).base_rtt;
  const bool far = stream.age + rtt / 2 + 2 * (rtt + kAskingDelay) > usable(context_.deadline);
  return rules_.spares + (child.relays ? rules_.spares_if_relay : far ? rules_.spares_if_far : 0);
}

// Returns when it will have left, if the queue is served in turn.
Instant Children::enqueue(Instant now, Parcel parcel) {
  const auto bytes = static_cast<double>(parcel.record->size() + kDatagramHeaderBytes);
  const Instant leaves_at = std::max(now, busy_until_) + context_.uplink.state().capacity.time_for(bytes);
  if (leaves_at <= parcel.expires) busy_until_ = leaves_at;
  context_.uplink.send(now, std::move(parcel));
  return leaves_at;
}

void Children::handle_ask(Instant now, Peer from, Frame& frame, const Ask& ask) {
  // A request that crossed a symbol on its way tells nothing. Answering those lengthens the very queue that
  // caused them.
  const Instant crossed_after = now - context_.mesh.link(from).rtt;
  const auto crossed = [&](const auto& push) { return push.first == from && push.second > crossed_after; };
  if (!frame.complete() || std::ranges::any_of(frame.pushes, crossed)) return;
  const Instant last_chance =
      frame.sent_at + usable(context_.deadline) - context_.mesh.link(from).base_rtt / 2;
  const Layout& layout = frame.assembly->layout();
  for (size_t generation = 0; generation < layout.generations; ++generation) {
    for (size_t rank = ask.rank_of(generation); rank < layout.symbols_in(generation); ++rank) {
      enqueue(now, {from, Parcel::Purpose::repair, last_chance, last_chance,
                    frame.assembly->fresh_symbol(generation, true, random_)});
    }
  }
}

}  // namespace tidemesh::lab
