#include "keys/key_search.h"

#include "route/stream_route.h"

namespace tidemesh {
namespace {

// Quick for as long as a key's lead. After that a source which gives its key to nobody costs a viewer little.
constexpr Duration kQuickGap = 50ms;
constexpr int kQuickRounds = 10;
constexpr Duration kSlowGap = 500ms;
constexpr Duration kEndsAfter = 2s;
// So that the requests for several sources' keys share a datagram.
constexpr Duration kWaitForCompany = 3ms;
// The standby has a link to the source already, and by then would have passed the key on.
constexpr int kRoundsBeforeNewLink = 3;

}  // namespace

void KeySearch::look_for(Instant now, const PeerId& source, StreamId stream, KeyNumber number) {
  if (number == 0 || ring_.has(source, run_of(stream), number)) return;
  Search& search = searches_[run_of(stream)];
  search = {source, stream, number, now, search.next_at, search.rounds};
  ask(now, search);
}

void KeySearch::handle_timeout(Instant now) {
  std::erase_if(searches_, [&](const auto& each) {
    const auto& [run, search] = each;
    return now > search.needed_at + kEndsAfter || ring_.has(search.source, run, search.number);
  });
  for (auto& [run, search] : searches_) ask(now, search);
}

void KeySearch::ask(Instant now, Search& search) {
  if (now < search.next_at) return;
  const Bytes record = encode(KeyWant{run_of(search.stream), search.number});
  for (const Peer peer : whom_to_ask(now, search))
    context_.uplink.send_control(now, peer, record, kWaitForCompany);
  search.next_at = now + (++search.rounds < kQuickRounds ? kQuickGap : kSlowGap);
}

std::vector<Peer> KeySearch::whom_to_ask(Instant now, const Search& search) {
  Mesh& mesh = context_.mesh;
  const StreamRoute* route = delivery_.route_of(search.stream);
  if (route == nullptr || !route->source) return {};
  std::vector<Peer> asked;
  const auto add = [&](std::optional<Peer> peer) {
    if (peer && mesh.link(*peer).up && !contains(asked, *peer)) asked.push_back(*peer);
  };
  if (const Upstream* upstream = route->feeding()) {
    add(upstream->peer);
    add(mesh.find(upstream->feed.standby));
  }
  if (search.rounds >= kRoundsBeforeNewLink && mesh.could_link(*route->source))
    mesh.want_link(now, *route->source);
  add(route->source);
  const uint64_t draw = scramble(context_.seed + static_cast<uint64_t>(now.time_since_epoch() / kQuickGap));
  for (const std::span<const Peer> others : {mesh.neighbours(), mesh.linked()}) {
    if (!others.empty()) add(others[draw % others.size()]);
  }
  return asked;
}

}  // namespace tidemesh
