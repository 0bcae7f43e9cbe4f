#include "route/detours.h"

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

}  // namespace

Detours::Detours(RouteContext& context, const Gateways& gateways)
    : context_(context), gateways_(gateways), takes_shortcuts_(context.tuning.get("shortcuts", 1) != 0) {}

std::optional<Peer> Detours::shortcut(Instant now, const StreamRoute& stream) {
  const Duration direct = context_.distance(*stream.source) / 2;
  if (!takes_shortcuts_ || direct < context_.deadline * kFarShare) return std::nullopt;
  for (const Sibling& sibling : stream.siblings) {
    const std::optional<Peer> peer = context_.mesh.find(sibling.run);
    if (!peer || sibling.hop > direct - kLeastSaving) continue;
    Instant& measured_at = measured_at_.try_emplace(*peer, kLongAgo).first->second;
    if (now - measured_at < kMeasureEvery) continue;
    measured_at = now;
    context_.mesh.want_link(now, *peer);
  }
  return quickest_sibling(stream, direct - kLeastSaving);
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
    const bool weak = mesh.member(peer).strength < mesh.self().strength * 0.5;
    return std::tuple{weak, distance < next_door, distance};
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
