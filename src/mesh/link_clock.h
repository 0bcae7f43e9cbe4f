#pragma once

#include "mesh/clear_way.h"
#include "mesh/clock_interval.h"
#include "mesh/delay_floors.h"
#include "mesh/drift_watch.h"
#include "mesh/last_mile.h"
#include "mesh/spell.h"
#include "mesh/unseen_runaway.h"

namespace tidemesh {

// Works out a link's ClockInterval from one-way timings, and how long each was queued. Each estimator
// supplies a bound, and rests on one assumption. See journal/clock-interval.md.
//
//   causal_        no datagram arrives before it is sent, and the clocks part no faster than DriftWatch says
//   ClearWay       that, and the way in holds no queue and is the shorter half of a round trip
//   UnseenRunaway  that, and the way out takes half of the spell's least round trip
//   Spell          the path is even and has not changed, and both clocks are crystals
//
// A path can change its length at any moment, but the offset cannot jump. So when a spell ends, what it had
// found is carried forward, ever vaguer, until the next has found better. The floors only measure queues.
// They follow a changed path at once and are sometimes wrong, so no deadline rests on them.
class LinkClock {
 public:
  // Takes a timing, and the quickest datagram that way since the last, if that is another. A timing out must
  // follow the timing in that echoes it. `queues` is what both ends believe to be waiting on their last
  // miles. Returns this timing's queueing.
  Duration add(Instant now, Way way, Instant at, Duration apparent, Duration queues,
               std::optional<Passage> quickest = {});
  // As in ClearWay, for the timings that follow.
  void set_way_in_clear(bool is_clear) { way_in_is_clear_ = is_clear; }
  // Both ends say so, as in LastMile.
  void set_always_calm(bool was) { was_always_calm_ = was; }

  // There is a timing for each way; all below is then valid.
  bool ready() const { return floors_.ready(); }
  // Its uncertainty holds until `now` + holds_for().
  ClockInterval offset(Instant now) const;
  Duration holds_for() const;
  // The highest offset that causality allows.
  Duration at_most(Instant now) const { return from_ms(-causal(Way::in, to_ms(now - first_at_))); }
  // By how much the low end of that reading lies above what the timings alone prove, or a clear way in. No
  // queue can make it wrong by more.
  Duration unproven(Instant now, const ClockInterval& reading) const;
  // By how much its low end lies above the middle of every recent round trip.
  Duration unconfirmed() const;
  // The round trip as the quickest datagrams have lately taken it: with any queue, but little jitter.
  Duration quick_rtt() const { return from_ms(quick_round_trip_); }
  // Any queue that it was set behind has drained, and the timings have shown it.
  bool is_borne_out(Instant now) const { return spell_.is_calm(to_ms(now - first_at_)); }
  // The path has lately changed, or the jitter is heavy, so that more timings would help.
  bool is_relearning(Instant now) const { return now < vague_until_ || floors_.is_relearning(now); }
  // How fast the two clocks part at most, unless one has only just begun to run away.
  double most_drift() const;
  const DriftWatch& drift() const { return drift_; }
  void allow_for_drift(double drift) { drift_.allow_for(drift); }
  const DelayFloors& floors() const { return floors_; }

 private:
  Spell::Sample sample_of(Instant now, Way way, Passage quickest, Duration queues);
  bool add_round_trip(double now, Passage newest_out);
  double least_round_trip() const;
  void limit_runaway(Way way, FallingBound causal);
  void begin_spell();
  void reckon(double now);
  // Of an apparent delay that way, negated, had it taken no time: a low end of the offset, or of its
  // negative.
  double causal(Way way, double now) const { return causal_[index(way)].at(now, drift_.fall_rate()); }
  double clear_low(double now) const;

  Instant first_at_ = kNever;
  DelayFloors floors_;
  DriftWatch drift_;
  std::array<FallingBound, 2> causal_;
  ClearWay clear_way_;
  UnseenRunaway unseen_runaway_;
  bool way_in_is_clear_ = false;
  bool was_always_calm_ = false;
  Spell spell_{to_ms(LastMile::kCalmToVouch)};
  bool vouched_ = false;           // any spell so far
  OffsetRange carried_;            // from the spells before this one
  OffsetRange range_;              // as of the latest timing
  double carried_round_trip_ = 0;  // on which that rests
  double carried_least_round_trip_ = 0;
  double vouched_round_trip_ = 0;                   // the latest
  std::array<std::optional<Passage>, 2> quickest_;  // the latest, each way
  std::array<Jitter, 2> jitter_;                    // of those
  Passage latest_in_{};
  double quick_round_trip_ = 0;
  double highest_middle_ = -OffsetRange::kUnbounded;
  double highest_middle_at_ = 0;
  Duration unproven_{};
  Duration drained_{};  // by how much a queue that has since drained may have made the range late
  Instant vague_until_ = kLongAgo;
};

}  // namespace tidemesh
