#pragma once

#include "control/redundancy.h"
#include "route/context.h"
#include "route/gateways.h"

namespace tidemesh {

// A viewer with no time to ask for repair needs parity, but a spare with every frame of two symbols would add
// half to its load. So it becomes the ward of three strong neighbours, who get the same streams and send it
// mixes of all of them. This is the ward's side: which streams, whom to ask, and how many mixes.
class Guardians {
 public:
  Guardians(RouteContext& context, const Gateways& gateways);

  void handle_cover(Instant now, Peer from, const Cover& cover);
  void forget(Peer peer);
  // This node was frozen, so it is not their fault.
  void forgive_silence(Instant now);
  // Call ten times a second.
  void review(Instant now);

  bool is_guardian(Peer peer) const { return contains(guardians_, peer, &Guardian::peer); }
  // The streams that mixes name by seat. Zero is an empty one.
  std::span<const StreamId> seats() const { return seats_; }

 private:
  struct Guardian {
    Peer peer;
    Instant since;
    Instant asked_at = kLongAgo;
    Instant answered_at = kLongAgo;
    std::vector<StreamId> covered;
  };

  double worth_of_mixes(const StreamRoute& stream) const;
  bool needs_guard(Instant now, const StreamRoute& stream) const;
  bool assign_seats(Instant now);
  Duration mix_interval() const;
  void dismiss_the_useless(Instant now);
  void recruit(Instant now);
  void mark_guarded(Instant now, Duration interval);

  RouteContext& context_;
  const Gateways& gateways_;

  std::vector<StreamId> seats_;
  size_t seated_ = 0;
  bool seated_when_calm_ = false;
  size_t next_seat_ = 0;
  std::vector<Guardian> guardians_;
};

}  // namespace tidemesh
