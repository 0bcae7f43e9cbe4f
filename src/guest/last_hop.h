#pragma once

#include <deque>

#include "guest/line_probe.h"
#include "guest/messages.h"
#include "mesh/peer.h"

namespace tidemesh::guest {

// How long each way between a guest and its host takes at least. A guest that is told nothing allows for a
// whole round trip on each frame that it sends or plays, which rests on no assumption.
//
// As between members, the two ways are taken to be alike only once the line has been seen idle, and only as
// far as the two wall clocks do not say otherwise. See "What the deadline rests on" in docs/promises.md.
// What a guest plays rests on its downlink, which is probed. What it sends rests on its uplink, which is
// probed too if it has a lane and room beside its camera. If not, the round trip must have been short and
// level. Only the wall clocks show a queue that keeps still, so if they are no witnesses, all that the uplink
// could hold comes off the round trip.
//
// Each node sees that for itself, since its way to the guest may pass a queue that another's does not. The
// guest's word covers only its own uplink: if that is clear, a long round trip counts as much as a short one.
// It gains nothing by a lie, since it dates its own frames.
class LastHop {
 public:
  // Call it several times a second. `own` is this node's wall clock.
  void add(Instant now, const LineReport& report, const WallLeads& own);
  // A ping has come that left when the guest's wall clock showed this. least() follows a path that turns
  // lopsided only seconds later, so the guest must hold this round trip to what is returned.
  WallTiming add_wall_reading(Instant now, Duration reading, const WallLeads& own);
  // That ping's `most_queue`.
  void add_queue_bound(Instant now, Duration most);

  // `doubt` comes off each way.
  Ways least(Duration doubt) const;

  // It has yet to be seen level, and has not long failed to.
  bool wants_timings(Instant now) const;

  LineProbe& probe() { return probe_; }
  LineProbe& uplink_probe() { return uplink_probe_; }
  // The least round trip, and when it was first about that.
  Duration base() const { return base_; }
  Instant since() const { return since_; }

 private:
  void add_round_trip(Instant now, Duration rtt, const WallLeads& own);
  bool are_floors_level() const;
  void hear_witnesses(const WallLeads& own);

  LineProbe probe_;
  LineProbe uplink_probe_{LineProbe::Loader::guest};
  Instant since_ = kLongAgo;
  std::deque<Duration> floors_;  // of the latest calm periods in a row, newest first
  Duration base_ = Duration::max();
  bool was_level_ = false;  // a later queue casts no doubt on the base
  std::vector<Duration> queue_bounds_;
  Duration queue_on_uplink_ = Ping::kAnyQueue;          // at most, by those
  Ways witnessed_{Duration::max(), Duration::max()};    // the least ever, since a clock may have been stepped
  std::array<bool, WallLeads{}.size()> was_witness_{};  // in the last period

  // Of the present period. Each time is the least.
  Instant period_ends_ = kLongAgo;
  int near_less_far_ = 0;  // round trips, from the base
  Duration rtt_ = Duration::max();
  std::optional<Duration> beyond_wall_;  // this node's clock as a ping came, less the reading in it
};

}  // namespace tidemesh::guest
