#pragma once

#include "control/path_cost.h"
#include "route/context.h"
#include "route/gateways.h"

namespace tidemesh {

// Moves a stream that is arriving to a cheaper path: another gateway in any region, a new one nearby, or the
// source itself. Viewers and gateways go by the same cost, which a gateway shares among its dependents.
class PathChoice {
 public:
  PathChoice(RouteContext& context, const Gateways& gateways) : context_(context), gateways_(gateways) {}

  // Call twice a second. It may plan a move, and start to open the link for it.
  void plan(Instant now, StreamRoute& stream);
  // The planned move, once its link is open, if it still pays with the round trip measured.
  std::optional<GrantedMove> poll_move(Instant now, StreamRoute& stream);

 private:
  struct Comparison {
    PathTerms present, other;
  };

  bool is_singled_out(Instant now, const StreamRoute& stream) const;
  std::vector<Move> candidates(const StreamRoute& stream) const;
  std::optional<Move> new_gateway(const StreamRoute& stream) const;
  bool is_candidate(const StreamRoute& stream, Peer peer) const;
  PathTerms path_of(const StreamRoute& stream, const Move& move) const;
  Comparison compare(Instant now, const StreamRoute& stream, const Move& move) const;

  RouteContext& context_;
  const Gateways& gateways_;
};

}  // namespace tidemesh
