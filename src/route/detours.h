#pragma once

#include <map>

#include "route/context.h"
#include "route/gateways.h"

namespace tidemesh {

// Ways to a source other than the direct link, for when that is cut or is slower than going round. The best
// are its other gateways, which have the stream already. The source names them to each of its gateways.
class Detours {
 public:
  Detours(RouteContext& context, const Gateways& gateways);

  // Another gateway through which frames would come clearly sooner than from the source.
  std::optional<Peer> shortcut(Instant now, const StreamRoute& stream);
  // The gateway that a weak source has named, unless that is far out of the way.
  std::optional<Peer> deputy(Instant now, const StreamRoute& stream);
  // The same, where they already come by a way round. The first way that was found is seldom the best.
  std::optional<Peer> straighten(Instant now, const StreamRoute& stream);
  // The source, or its anchor, if the present way goes far out of the way, and is long or loses frames.
  std::optional<Peer> bypass(Instant now, const StreamRoute& stream);
  // The way is so long that hardly a frame can be in time.
  bool is_hopeless(const Upstream& upstream) const;
  // The quickest other gateway that has answered since the source was lost.
  std::optional<Peer> through_sibling(Instant now, const StreamRoute& stream);
  // Anybody at all who has answered since then.
  std::optional<Peer> through_anyone(const StreamRoute& stream) const;
  // Whether a peer could serve, and is not cut off together with the source.
  bool is_open(const StreamRoute& stream, Peer peer) const;

  void forget(Peer peer) { measured_at_.erase(peer); }

 private:
  bool takes_its_turn(const Upstream& upstream, bool late);
  std::optional<Peer> entry_to(Instant now, const StreamRoute& stream);
  std::optional<Peer> nearest_anchor(Instant now, const StreamRoute& stream);
  std::optional<Peer> sibling_within(Instant now, const StreamRoute& stream, Duration length);
  std::optional<Peer> quickest_sibling(const StreamRoute& stream, Duration to_beat) const;

  RouteContext& context_;
  const Gateways& gateways_;
  std::map<Peer, Instant> measured_at_;
};

}  // namespace tidemesh
