#include "rivals/parents.h"

#include <algorithm>

namespace tidemesh::lab {
namespace {

constexpr Duration kRenewal = 1s;
constexpr Duration kRetry = 200ms;      // above any round trip that fits the deadline
constexpr Duration kPatience = 1800ms;  // enough to punch a hole, and for the parent to be fed
constexpr double kSatisfied = 0.98;     // promise 3's share of frames

}  // namespace

void Parents::tend(Instant now, Stream& stream) {
  stream.parents.resize(rules_.parents);
  for (size_t slot = 0; slot < stream.parents.size(); ++slot)
    tend_slot(now, stream, static_cast<uint8_t>(slot));
}

void Parents::tend_slot(Instant now, Stream& stream, uint8_t slot) {
  Parent& parent = stream.parents[slot];
  if (now < parent.vacant_until) return;
  // One whose symbols still come has only had its answers lost.
  if (parent.peer && now - std::max(parent.heard_at, parent.symbol_at) > kPatience)
    release(now, stream, slot);
  if (!parent.peer) parent = {.peer = rules_.choose_parent(stream, random_), .heard_at = now};
  if (!parent.peer) return;

  context_.mesh.want_link(now, *parent.peer);
  const bool content = parent.depth != kNoDepth && now - parent.heard_at < kRenewal;
  if (content || now - parent.asked_at < kRetry || !context_.mesh.link(*parent.peer).up) return;
  parent.asked_at = now;
  const uint8_t above_depth = stream.children.empty() ? kNoDepth : stream.depth;
  context_.uplink.send_control(now, *parent.peer, write_note(Adopt{stream.id, slot, above_depth}));
}

void Parents::handle_answer(Instant now, Peer from, Stream& stream, const Answer& answer) {
  if (answer.slot >= stream.parents.size() || stream.parents[answer.slot].peer != from) return;
  Parent& parent = stream.parents[answer.slot];
  if (answer.depth == kNoDepth) {
    parent = {.vacant_until = now + rules_.rest_after_refusal};
    stream.tried_source |= from == stream.source;
    return;
  }
  parent.depth = answer.depth;
  parent.heard_at = now;
  const LinkView& link = context_.mesh.link(from);
  if (link.up) {
    stream.clock.learn(now, answer.clock + link.clock);
  }
  const uint8_t deepest = std::ranges::max(stream.parents, {}, &Parent::depth).depth;
  if (deepest != kNoDepth) stream.depth = deepest + 1;
}

void Parents::review(Instant now, Stream& stream) {
  const FrameNumber newest = stream.newest_expected.value_or(0);
  const FrameNumber expected = newest - std::exchange(stream.reviewed_number, newest);
  const int got = std::exchange(stream.recent_frames, 0);
  const bool all_agreed = std::ranges::count(stream.parents, kNoDepth, &Parent::depth) == 0;
  // One frame may be in flight.
  if (!rules_.replaces_slow || stream.parents.empty() || !all_agreed ||
      (got > 0 && got + 1 >= kSatisfied * expected))
    return;
  release(now, stream, std::ranges::max_element(stream.parents, {}, &Parent::age) - stream.parents.begin());
}

void Parents::release_all(Instant now, Stream& stream) {
  for (size_t slot = 0; slot < stream.parents.size(); ++slot) release(now, stream, slot);
}

void Parents::release(Instant now, Stream& stream, size_t slot) {
  const Parent parent = std::exchange(stream.parents[slot], {});
  if (!parent.peer) return;
  context_.uplink.send_control(now, *parent.peer, write_note(Release{stream.id, static_cast<uint8_t>(slot)}));
  context_.counters.route_changes += parent.depth != kNoDepth;
}

}  // namespace tidemesh::lab
