#pragma once

#include "mesh/corridor.h"
#include "mesh/falling_bound.h"
#include "mesh/jitter.h"
#include "mesh/quickest.h"

namespace tidemesh {

// Bounds how fast a link's two clocks may part, as a virtual machine's can far faster than any crystal.
// See journal/clock-interval.md.
//
// A passage one way and a later one the other way add up to a round trip, give or take what the offset has
// moved between them. No queue can shorten that sum, so one that is too short proves a runaway, and one that
// is short enough in the other order rules it out. A link is in doubt until it has.
class DriftWatch {
 public:
  // Takes the two ways of one round trip, the mean change of either, and the least that a round trip can have
  // taken since the path last changed. True if they prove that the offset has just fallen faster than
  // crystals part, so that no earlier bound on it holds.
  bool add(Passage out, Passage in, double jitter_ms, double present_round_trip_ms);
  void on_path_change() { falling_.shorter = rising_.shorter = {}; }
  // Something else suggests that it has. What has been seen of the drift counts no more.
  void doubt_afresh() {
    falling_.in_doubt = true;
    falling_.shorter = {};
  }
  // The peer says that its clock runs away. A link that opened behind a queue cannot see that for itself.
  void allow_for(double drift);

  // The most by which the offset is taken to fall, as a share of the time.
  double fall_rate() const;
  // A lasting fall has not been ruled out.
  bool is_in_doubt() const { return falling_.in_doubt; }
  // The clocks have been parting for seconds, one way or the other. No estimate can follow that.
  bool runs_away() const { return runaway_ > 0; }
  double runaway_drift() const { return runaway_; }
  // As timed, so that next to no drift is in it.
  double least_round_trip() const { return least_round_trip_; }
  // They have been seen to drift as crystals do, for long enough to forget any runaway.
  bool keeps_time() const { return keeps_time_; }

 private:
  // The evidence on a move of the offset in one direction, which makes one way seem longer and the other
  // shorter. Each bound is on an apparent delay, negated. All is in milliseconds.
  struct Trend {
    FallingBound longer;
    FallingBound shorter;
    bool in_doubt = true;
    FallingBound moved_to{.since = -OffsetRange::kUnbounded};  // the shorter way, as it last proved too fast
    double moving_since = 0;                                   // the first of such proofs in a row
    double drift = 0;  // the most that those after the first have shown

    bool add(const FallingBound& lengthens, const FallingBound& shortens, double round_trip, double noise,
             double present_round_trip);
  };

  Trend falling_;
  Trend rising_;
  double round_trips_ = 0;
  double least_round_trip_ = OffsetRange::kUnbounded;
  double latest_round_trip_ = 0;
  Jitter round_trip_jitter_;
  double quiet_since_ = 0;
  double runaway_ = 0;
  bool keeps_time_ = false;
};

}  // namespace tidemesh
