#pragma once

#include <deque>

#include "guest/messages.h"
#include "mesh/peer.h"

namespace tidemesh::guest {

// How long each way between a guest and its host takes at least. A guest that is told nothing allows for a
// whole round trip on each frame that it sends or plays, which rests on no assumption.
//
// As between members, the two ways are taken to be alike only once the line has been seen idle, and only as
// far as the two wall clocks do not say otherwise. See "What the deadline rests on" in docs/promises.md.
class LastHop {
 public:
  // The least of some round trips. Call it several times a second. `own` is this node's wall clock.
  void add_round_trip(Instant now, Duration rtt, const WallLeads& own);
  // A ping has come that left when the guest's wall clock showed this.
  void add_wall_reading(Instant now, Duration reading);

  // `doubt` comes off each way.
  Ways least(Duration doubt) const;

 private:
  bool are_floors_level() const;
  void hear_witnesses(const WallLeads& own);

  std::deque<Duration> floors_;  // of the latest calm periods in a row, newest first
  Duration base_ = Duration::max();
  bool is_level_ = false;
  bool was_idle_ = false;  // it was level for so long that a later queue casts no doubt on the base
  Ways witnessed_{Duration::max(), Duration::max()};  // the least ever, since a clock may have been stepped

  // Of the present period. Each time is the least.
  Instant period_ends_ = kLongAgo;
  int near_less_far_ = 0;  // round trips, from the base
  Duration rtt_ = Duration::max();
  std::optional<Duration> beyond_wall_;  // this node's clock as a ping came, less the reading in it
};

}  // namespace tidemesh::guest
