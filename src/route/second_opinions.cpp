#include "route/second_opinions.h"

#include <utility>

namespace tidemesh {
namespace {

// Beyond the time between two frames. By then the Watchdog has asked after the upstream itself.
constexpr Duration kQuietAfter = 80ms;
// For a stream that has yet to begin, or of which only some layers are due.
constexpr Duration kSurelyQuietAfter = 1s;
// An upstream that says it lacks the stream has tried every way to get it by then.
constexpr Duration kFetchedWithin = 2s;
// What is missed while this node or the link is down says nothing of the upstream. Two renewals, and a
// margin.
constexpr Duration kOutOfTouchAfter = 1200ms;
constexpr Duration kFrozenAfter = 250ms;
// A real overload has been met by then, by moves or by a cut.
constexpr Duration kExcuseLasts = 3s;
constexpr Duration kExcuseRenewedAfter = 1s;
constexpr Duration kLateMargin = 25ms;
// An upstream's word that a stream comes across a cut is taken for as long as Crossings needs to test it: a
// second for the link to the source to fail, 2.5 s to be sure, and a margin.
constexpr Duration kCutTestedWithin = 4s;
// On a line that loses more, frames are missed whoever sends them.
constexpr float kMostUsualLoss = 0.1f;

constexpr Duration kAskEvery = 500ms;
// A stream that has only just failed is asked about sooner, if the governor grants it.
constexpr Duration kHastyAskEvery = 50ms;
constexpr size_t kAskedAtOnce = 3;
constexpr size_t kMostAwaited = 16;

// The longest gap between the frames of a slow camera.
constexpr Duration kFlowingWithin = 250ms;
// The last few frames before a pause may just have been lost.
constexpr FrameNumber kLeastAhead = 4;
constexpr Duration kAvoidedFor = 30s;
// Time to find another upstream. If there is none, this one is better than nothing.
constexpr Duration kDisbelievedFor = 1500ms;
// By then a stream's age is that of its new way, whether frames come or not.
constexpr Duration kAgeKnownAfter = 1500ms;
// Liars can get an honest gateway accused, and must not leave this node with none to turn to.
constexpr ptrdiff_t kMostWithholders = 4;

}  // namespace

// Whoever sends the frames.
bool SecondOpinions::misses_anyway() const {
  return context_.usual_loss >= kMostUsualLoss || context_.downlink.is_crowded() ||
         context_.health().strain() > 0 || all_are_late();
}

// One that owns to being late or overloaded loses its viewers by its price. And no other would do better if
// this node is the one that is short of room.
bool SecondOpinions::has_excuse(const StreamRoute& stream) const {
  const Feed& feed = stream.upstream->feed;
  const LinkView& link = context_.mesh.link(stream.upstream->peer);
  const Duration age = feed.age + link.rtt - link.base_rtt / 2;
  return feed.quote.load > 1 || age + stream.uncertainty >= context_.deadline;
}

// But an excuse costs nothing to make, and may be too slight to move anybody.
bool SecondOpinions::is_excused(Instant now, const StreamRoute& stream) const {
  const Upstream& upstream = *stream.upstream;
  const bool is_new = now > upstream.excused_at + kExcuseRenewedAfter;
  return has_excuse(stream) && (is_new || now < upstream.excused_since + kExcuseLasts);
}

SecondOpinions::Lack SecondOpinions::lack_of(Instant now, const StreamRoute& stream) const {
  if (!stream.upstream || stream.layers_needed() == 0) return Lack::none;
  const Upstream& upstream = *stream.upstream;
  if (upstream.peer == stream.source || context_.avoids(stream, upstream.peer) ||
      context_.mesh.is_on_site(upstream.peer))
    return Lack::none;
  // Across a cut, what others get on the source's side says little.
  const bool excused = upstream.live() ? is_excused(now, stream) : context_.cut_off;
  if (!excused && !upstream.trunk &&
      now > std::max({stream.done_at, upstream.since, upstream.out_of_touch_at}) + kFetchedWithin)
    return Lack::all;
  if (excused || !upstream.live()) return Lack::none;

  const Duration quiet_for = now - std::max({stream.done_at, upstream.live_since, upstream.out_of_touch_at});
  if (quiet_for > kSurelyQuietAfter) return Lack::all;
  const bool across_cut = context_.cut_off || now < upstream.claimed_cut_at + kCutTestedWithin;
  const bool has_room = !across_cut && upstream.feed.quote.relays_load <= 1 && !misses_anyway() &&
                        stream.age + stream.uncertainty + kLateMargin < context_.deadline;
  if (!has_room || stream.next_frame == 0 || stream.layers_needed() < kAllLayers) return Lack::none;
  // If one upstream after another has let it down, it is this node that is at fault.
  if (upstream.shortfall.is_grave() && withholders() < kMostWithholders) return Lack::some;
  // One that does not answer, or owns to having more frames than can just have been lost, is the Watchdog's.
  const bool claims_pause = upstream.answered_at > stream.done_at + stream.frame_interval &&
                            upstream.feed.next_frame < uint64_t{stream.next_frame} + kLeastAhead;
  const Duration patience = stream.frame_interval + kQuietAfter + context_.failures.allowance(now);
  return claims_pause && quiet_for > patience ? Lack::all : Lack::none;
}

void SecondOpinions::review(Instant now) {
  const bool was_frozen = now - kFrozenAfter > std::exchange(reviewed_at_, now);
  std::vector<Quiet::Entry> lacking;
  Duration interval = kAskEvery;
  for (StreamRoute& stream : context_.streams) {
    if (!stream.upstream) continue;
    Upstream& upstream = *stream.upstream;
    if (was_frozen || now - context_.mesh.link(upstream.peer).confirmed_at > kOutOfTouchAfter)
      upstream.out_of_touch_at = now;
    if (has_excuse(stream) && now > std::exchange(upstream.excused_at, now) + kExcuseRenewedAfter)
      upstream.excused_since = now;
    // It may be a lie, so saying it again soon gains no more time.
    if (upstream.feed.crossed && now > upstream.claimed_cut_at + kAvoidedFor) upstream.claimed_cut_at = now;
    // Or the end of an overload would convict every gateway of the frames that it cost.
    if (misses_anyway()) upstream.shortfall = {};
    relent_if_no_better_off(now, stream);
    const Lack lack = lack_of(now, stream);
    if (lack == Lack::none) {
      upstream.inquiry = {};
      continue;
    }
    Upstream::Inquiry& inquiry = upstream.inquiry;
    inquiry.since = std::min(inquiry.since, now);
    // If the source had only just resumed, its frames would be here within a deadline. And the fault may lie
    // further up, so those who are nearer to the source go first.
    const auto others_above = std::max<int64_t>(std::ssize(upstream.feed.path) - 1, 0);
    if (now - context_.deadline * (1 + 2 * others_above) > inquiry.belied_at) {
      if (!all_are_late()) accuse(now, stream);
      leave(now, stream, lack);
    } else if (upstream.live() && !upstream.trunk &&
               context_.peer_health().has(upstream.peer, PeerMark::withholder)) {
      leave(now, stream, lack);
    } else if (inquiry.belied_at == kNever) {
      lacking.push_back({stream.id, lack == Lack::all ? stream.next_frame : 0});
      interval = std::min(interval, std::max((now - inquiry.since) / 3, kHastyAskEvery));
    }
  }
  if (lacking.empty() || now < asked_at_ + interval) return;
  const bool hasty = now < asked_at_ + kAskEvery;
  if (hasty && (context_.uplink.load > 1 || !context_.governor().ask(now, Cause::inquiry))) return;
  ask(now, std::move(lacking));
}

void SecondOpinions::leave(Instant now, StreamRoute& stream, Lack lack) {
  Upstream& upstream = *stream.upstream;
  context_.avoid(now, stream, upstream.peer,
                 upstream.live() && !all_are_late() ? kAvoidedFor : RouteContext::kDeadEndLasts);
  upstream.shortfall = {};
  // Most of the frames are better than none, so it is kept until another delivers.
  if (lack == Lack::some) return;
  upstream.live_since = kNever;
  upstream.disbelieved_until = now + kDisbelievedFor;
}

// Those that were left may only have been overloaded, and none can do worse than a way that is too slow.
// They stay avoided for longer than its excuse lasts, so that two liars cannot pass a viewer to and fro.
void SecondOpinions::relent_if_no_better_off(Instant now, StreamRoute& stream) {
  const Upstream& upstream = *stream.upstream;
  if (!upstream.live() || now < upstream.live_since + kAgeKnownAfter ||
      stream.age + stream.uncertainty < context_.deadline)
    return;
  for (PeerHealth::Entry& each : context_.peer_health().marks()) {
    if (each.stream == (each.mark == PeerMark::dead_end ? stream.id : accuser_of(stream)) &&
        each.mark != PeerMark::disputed && context_.avoids(stream, each.peer))
      each.until = std::min(each.until, now + RouteContext::kDeadEndLasts);
  }
}

// A source can starve an honest gateway and so get it accused. Each therefore names only one at a time.
void SecondOpinions::accuse(Instant now, const StreamRoute& stream) {
  PeerHealth& health = context_.peer_health();
  const PeerHealth::Entry charge{stream.upstream->peer, PeerMark::withholder, now + kAvoidedFor,
                                 accuser_of(stream)};
  ptrdiff_t kept = 1;
  for (PeerHealth::Entry& each : health.marks() | std::views::reverse) {
    if (each.mark == PeerMark::withholder &&
        (each.stream == charge.stream || each.peer == charge.peer || ++kept > kMostWithholders))
      each.until = now;
  }
  health.expire(now);
  health.mark(charge);
  TM_CHECK(withholders() <= kMostWithholders);
}

// Any of its links, since the nearest have the same upstreams as this node. They may all be behind one
// gateway, so a source that is linked is asked too: on a trunk always, and otherwise only at first.
void SecondOpinions::ask(Instant now, std::vector<Quiet::Entry> streams) {
  asked_at_ = now;
  std::ranges::rotate(streams, streams.begin() + static_cast<ptrdiff_t>(scramble(turn_) % streams.size()));
  streams.resize(std::min(streams.size(), kMaxQuiet));
  const std::span<const Peer> peers = context_.mesh.linked();
  std::vector<Peer> witnesses;
  for (size_t i = 0; i < kAskedAtOnce && !peers.empty(); ++i)
    witnesses.push_back(peers[scramble(++turn_) % peers.size()]);
  for (const Quiet::Entry& entry : streams) {
    const StreamRoute& stream = *context_.streams.find(entry.stream);
    const bool is_due = stream.on_trunk() || now < stream.upstream->inquiry.since + kAskEvery;
    if (is_due && witnesses.size() < 2 * kAskedAtOnce && context_.mesh.link(*stream.source).up)
      witnesses.push_back(*stream.source);
  }
  sort_unique(witnesses);
  for (const Peer peer : witnesses) {
    if (asked_.size() == kMostAwaited) asked_.pop_front();
    asked_.push_back(peer);
    context_.send(peer, Quiet{streams});
  }
}

bool SecondOpinions::is_flowing(Instant now, const StreamRoute& stream, FrameNumber from) const {
  const bool has_all = stream.upstream && stream.upstream->shortfall.is_slight() && !misses_anyway();
  const bool does_better = stream.own() ? context_.uplink.load <= 1 : from > 0 || has_all;
  return does_better && now < stream.done_at + kFlowingWithin &&
         stream.next_frame >= uint64_t{from} + kLeastAhead;
}

void SecondOpinions::handle_quiet(Instant now, Peer from, const Quiet& quiet) {
  Flowing flowing;
  for (const Quiet::Entry& entry : quiet.streams) {
    const StreamRoute* stream = context_.streams.find(entry.stream);
    if (stream && is_flowing(now, *stream, entry.next_frame)) flowing.streams.push_back(entry.stream);
  }
  if (!flowing.streams.empty()) context_.send(from, std::move(flowing));
}

// It takes two, or one member could drive others from their upstreams at every pause. A source can do that
// only to its own viewers, but it cannot know how much of what it sends is to be had.
void SecondOpinions::handle_flowing(Instant now, Peer from, const Flowing& flowing) {
  if (!contains(asked_, from)) return;
  const RunTag witness = context_.mesh.member(from).run;
  for (const StreamId id : flowing.streams) {
    StreamRoute* stream = context_.streams.find(id);
    const Lack lack = stream ? lack_of(now, *stream) : Lack::none;
    const bool is_source = stream && from == stream->source;
    if (lack == Lack::none || (is_source && lack != Lack::all)) continue;
    Upstream::Inquiry& inquiry = stream->upstream->inquiry;
    if (is_source || inquiry.contradicted_by.value_or(witness) != witness)
      inquiry.belied_at = std::min(inquiry.belied_at, now);
    inquiry.contradicted_by = witness;
  }
}

}  // namespace tidemesh
