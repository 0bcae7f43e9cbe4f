#pragma once

#include "route/context.h"
#include "route/gateways.h"

namespace tidemesh {

// Ways to a source other than the direct link, for when that is cut or slow. The best
// are its other gateways, which have the stream already. The source names them to each of its gateways.
class Detours {
 public:
  Detours(RouteContext& context, const Gateways& gateways) : context_(context), gateways_(gateways) {}

  // The gateway that a weak source has named, unless that is far out of the way.
  std::optional<Peer> deputy(Instant now, const StreamRoute& stream);
  // The quickest other gateway that has answered since the source was lost.
  std::optional<Peer> through_sibling(Instant now, const StreamRoute& stream);
  // Another gateway, for as long as the source answers but the way through that one is much the quicker.
  std::optional<Peer> round_slow_link(Instant now, const StreamRoute& stream);
  // Anybody at all who has answered since then.
  std::optional<Peer> through_anyone(const StreamRoute& stream) const;
  // Whether a peer could serve, and is not cut off together with the source.
  bool is_open(const StreamRoute& stream, Peer peer) const;

 private:
  std::optional<Peer> quickest_sibling(const StreamRoute& stream, Duration to_beat) const;

  RouteContext& context_;
  const Gateways& gateways_;
};

// A source names its other gateways to each. If they are few and the way to `gateway` is slow, this adds
// peers that could fetch the stream for it. See journal/bug-lone-viewer-on-a-slow-path.md.
void add_go_betweens(Instant now, const RouteContext& context, const StreamRoute& stream, Peer gateway,
                     std::vector<Sibling>& siblings);

// The source is behind a symmetric NAT, but this node can reach it, and it has upload for more than its
// anchor.
bool may_bypass_anchors(const Mesh& mesh, const StreamRoute& stream);

}  // namespace tidemesh
