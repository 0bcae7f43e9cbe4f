#include "route/detours.h"

#include "mesh/directory.h"

namespace tidemesh {
namespace {

// Nearer than this share of the deadline, no shortcut is worth the links that it takes to look for one.
constexpr double kFarShare = 0.4;
// A further hop has to pay for its own losses and their repair.
constexpr Duration kLeastSaving = 12ms;
constexpr Duration kLoyalty = 5ms;
constexpr Duration kMeasureEvery = 60s;
// After this the links' own keep-alives show who is there.
constexpr Duration kProbeFor = 400ms;
constexpr Duration kOtherRegionBeyondNearest = 14ms;
// A gateway on a home line adds up to 20 ms. That must not send its whole region to the source.
constexpr Duration kLeastBypassSaving = 26ms;
// Less will do for one who is missing frames. 10 ms, for all with no time for repair, did more harm than
// good.
constexpr Duration kLeastSavingIfMissing = 15ms;
constexpr float kAmpleRoom = 1.5;  // with less, misses are of a shortage, which trunks would worsen
// A way shorter than this share of the deadline is left alone, and one longer than that is not worth taking.
constexpr double kTightShare = 0.55;
constexpr double kHopelessShare = 0.9;
constexpr double kCopiesOfAStrongSource = 12;
constexpr double kWeakShare = 0.5;  // of this node's own strength
constexpr Duration kUsualHopToAnchor = 20ms;
// Gateways are still changing hands at first.
constexpr Duration kBypassAfter = 1s;
constexpr double kBypassersAtOnce = 10;
constexpr Duration kMostDetourToDeputy = 20ms;  // there and back
constexpr Duration kLateMargin = 12ms;
constexpr double kChanceIfLate = 0.4;
// A source with no room serves a newcomer through a hub. At 16 ms, too many crowded round weak sources.
constexpr Duration kCostOfAHub = 30ms;

bool has_room_for_all(const Mesh& mesh, const StreamRoute& stream) {
  return stream.full_rate() * static_cast<double>(mesh.members().size()) <
         mesh.member(*stream.source).strength;
}

bool is_weak(const Member& source, const StreamRoute& stream) {
  return source.strength < stream.range.max * kCopiesOfAStrongSource;
}

// Whether the source can take on this node itself.
bool is_own_entry(const Mesh& mesh, const StreamRoute& stream) {
  const Member& source = mesh.member(*stream.source);
  return source.reach != Reach::symmetric && !is_weak(source, stream) && mesh.could_link(*stream.source);
}

}  // namespace

Detours::Detours(RouteContext& context, const Gateways& gateways) : context_(context), gateways_(gateways) {}

std::optional<Peer> Detours::shortcut(Instant now, const StreamRoute& stream) {
  const Duration direct = context_.distance(*stream.source) / 2;
  if (!context_.tuning.shortcuts || direct < context_.deadline * kFarShare) return std::nullopt;
  // A sibling leaves itself out of the list that it passes on. Going by that list alone, a gateway swapped
  // between its two best siblings eight times a second.
  const std::optional<Upstream>& present = stream.upstream;
  if (stream.on_trunk() && present->live() && present->feed.path.size() == 1 &&
      is_open(stream, present->peer)) {
    const Duration length = context_.length_through(*present) - kLoyalty;
    if (length < direct - kLeastSaving) return sibling_within(now, stream, length).value_or(present->peer);
  }
  return sibling_within(now, stream, direct - kLeastSaving);
}

std::optional<Peer> Detours::deputy(Instant now, const StreamRoute& stream) {
  const std::optional<Peer> deputy = stream.deputy ? context_.mesh.find(*stream.deputy) : std::nullopt;
  if (!deputy || !context_.mesh.could_link(*deputy)) return std::nullopt;
  context_.mesh.want_link(now, *deputy);
  if (!is_open(stream, *deputy)) return std::nullopt;
  const bool far_round = context_.mesh.link(*stream.source).up &&
                         context_.distance(*deputy) > context_.distance(*stream.source) + kMostDetourToDeputy;
  return !far_round || stream.takes_from(*deputy) ? deputy : std::nullopt;
}

std::optional<Peer> Detours::straighten(Instant now, const StreamRoute& stream) {
  const Upstream& upstream = *stream.upstream;
  const Duration length = context_.length_through(upstream);
  const bool winding = upstream.feed.path.size() > 1 || length >= context_.deadline * kFarShare;
  if (!upstream.live() || !winding) return std::nullopt;
  return sibling_within(now, stream, length - kLeastSaving);
}

// Also sets about measuring those that might be.
std::optional<Peer> Detours::sibling_within(Instant now, const StreamRoute& stream, Duration length) {
  for (const Sibling& sibling : stream.siblings) {
    const std::optional<Peer> peer = context_.mesh.find(sibling.run);
    if (!peer || sibling.hop > length) continue;
    Instant& measured_at = measured_at_.try_emplace(*peer, kLongAgo).first->second;
    if (now - measured_at < kMeasureEvery) continue;
    measured_at = now;
    context_.mesh.want_link(now, *peer);
  }
  return quickest_sibling(stream, length);
}

std::optional<Peer> Detours::bypass(Instant now, const StreamRoute& stream) {
  const std::optional<Upstream>& upstream = stream.upstream;
  if (!context_.tuning.shortcuts || !upstream || !upstream->live() || upstream->peer == stream.source)
    return std::nullopt;
  // The nearest neighbour of one who is alone in a region may be far on the wrong side. Waiting for its turn
  // cost such a viewer the first seconds of every camera that it switched to. But the way through an anchor
  // is only a guess.
  const bool hopeless = is_hopeless(*upstream) && is_own_entry(context_.mesh, stream);
  if (now - upstream->live_since < kBypassAfter && !hopeless) return std::nullopt;
  const bool missing =
      stream.miss_price > 0 && upstream->feed.room > kAmpleRoom && has_room_for_all(context_.mesh, stream);
  const bool late =
      hopeless || std::max(stream.overdue, stream.age + kLateMargin) + kLateMargin > context_.deadline;
  const Duration length = std::max(context_.length_through(*upstream), missing ? stream.age : Duration{});
  if (!missing && length < context_.deadline * kTightShare) return std::nullopt;
  if (!hopeless && !takes_its_turn(*upstream, late)) return std::nullopt;

  const std::optional<Peer> entry = entry_to(now, stream);
  if (!entry) return std::nullopt;
  context_.mesh.want_link(now, *entry);
  if (!is_open(stream, *entry) || stream.takes_from(*entry) || stream.subscriber(*entry)) return std::nullopt;
  const Duration bypassed = context_.distance(*entry) / 2 +
                            (entry == stream.source ? 0ms : kUsualHopToAnchor) +
                            (upstream->feed.source_has_room ? 0ms : kCostOfAHub);
  const bool worth_it = bypassed < length - (missing || late ? kLeastSavingIfMissing : kLeastBypassSaving) &&
                        bypassed < context_.deadline * kHopelessShare;
  return worth_it ? entry : std::nullopt;
}

bool Detours::is_hopeless(const Upstream& upstream) const {
  return upstream.live() && context_.length_through(upstream) > context_.deadline * kHopelessShare;
}

// A few at a time, or a whole meeting with slow last miles would take the source's last room together. Those
// whose frames are already late do not wait.
bool Detours::takes_its_turn(const Upstream& upstream, bool late) {
  const double share = kBypassersAtOnce / static_cast<double>(context_.mesh.members().size());
  if (late) return context_.random.chance(std::max(share, kChanceIfLate));
  return upstream.feed.source_has_room && context_.random.chance(share);
}

// The source, unless it is weak or behind a symmetric NAT. Then whoever stands in for it.
std::optional<Peer> Detours::entry_to(Instant now, const StreamRoute& stream) {
  const Mesh& mesh = context_.mesh;
  const Member& source = mesh.member(*stream.source);
  if (is_own_entry(mesh, stream)) return stream.source;
  // Another way in would be another copy on its uplink, and make everybody's frames later.
  if (stream.deputy ||
      (source.reach == Reach::symmetric && is_weak(source, stream) && !source.anchors.empty())) {
    const std::optional<Peer> entry = mesh.find(stream.deputy ? *stream.deputy : source.anchors.front());
    return entry && mesh.could_link(*entry) ? entry : std::nullopt;
  }
  return nearest_anchor(now, stream);
}

// The first, or one that is clearly nearer.
std::optional<Peer> Detours::nearest_anchor(Instant now, const StreamRoute& stream) {
  const Mesh& mesh = context_.mesh;
  const Member& source = mesh.member(*stream.source);
  if (contains(source.anchors, mesh.self().run)) return stream.source;
  std::optional<Peer> nearest;
  for (const RunTag run : source.anchors) {
    const std::optional<Peer> anchor = mesh.find(run);
    if (!anchor || !mesh.could_link(*anchor)) continue;
    context_.mesh.want_link(now, *anchor);
    if (!is_open(stream, *anchor)) continue;
    if (!nearest || context_.distance(*anchor) < context_.distance(*nearest) - kLeastSaving) nearest = anchor;
  }
  return nearest;
}

std::optional<Peer> Detours::through_sibling(Instant now, const StreamRoute& stream) {
  const std::optional<Peer> found = quickest_sibling(stream, context_.deadline);
  if (found) return found;
  for (const Sibling& sibling : stream.siblings) {
    const std::optional<Peer> peer = context_.mesh.find(sibling.run);
    if (!peer) continue;
    context_.mesh.want_link(now, *peer);
    if (now - stream.source_lost_at < kProbeFor) context_.mesh.probe(now, *peer);
  }
  return std::nullopt;
}

std::optional<Peer> Detours::quickest_sibling(const StreamRoute& stream, Duration to_beat) const {
  std::optional<Peer> best;
  for (const Sibling& sibling : stream.siblings) {
    const std::optional<Peer> peer = context_.mesh.find(sibling.run);
    if (!peer || !is_open(stream, *peer)) continue;
    const Duration delay =
        sibling.hop + context_.distance(*peer) / 2 - (stream.takes_from(*peer) ? kLoyalty : 0ms);
    if (delay < to_beat) {
      to_beat = delay;
      best = peer;
    }
  }
  return best;
}

// Whatever parts this node from the source probably parts its region too, so it looks next door first.
std::optional<Peer> Detours::through_anyone(const StreamRoute& stream) const {
  const Mesh& mesh = context_.mesh;
  const Duration next_door = context_.nearest() + kOtherRegionBeyondNearest;
  const auto rank = [&](Peer peer) {
    const Duration distance = context_.distance(peer);
    const bool weak = mesh.member(peer).strength < mesh.self().strength * kWeakShare;
    const bool walled_off = !reaches_allow_link(mesh.member(peer).reach, mesh.member(*stream.source).reach);
    return std::tuple{walled_off, weak, distance < next_door, distance};
  };
  std::optional<Peer> best;
  for (const Peer peer : mesh.linked()) {
    if (peer != stream.source && is_open(stream, peer) && (!best || rank(peer) < rank(*best))) best = peer;
  }
  return best;
}

bool Detours::is_open(const StreamRoute& stream, Peer peer) const {
  const Subscriber* subscriber = stream.subscriber(peer);
  return gateways_.usable(stream, peer) && !(subscriber && subscriber->terms.trunk) &&
         context_.mesh.link(peer).confirmed_at >= stream.source_lost_at;
}

}  // namespace tidemesh
