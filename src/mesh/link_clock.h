#pragma once

#include "mesh/causal_bounds.h"
#include "mesh/clear_way.h"
#include "mesh/delay_floors.h"
#include "mesh/peer.h"
#include "mesh/spell.h"
#include "mesh/unseen_runaway.h"

namespace tidemesh {

// Works out a link's clock offset from one-way timings, and how long each was queued. See journal/time.md.
//
// A path can change its length at any moment, but the offset cannot jump. So when a spell ends, what it had
// found is carried forward, ever vaguer, until the next has found better.
//
// The floors and the spell each notice a changed path for themselves, since they must err on opposite sides.
// A rise both ways is a longer path or two queues. The floors take it for a path within about a second, or
// the rates would be cut for nothing, and undo that if they were wrong. A spell never shifts or undoes
// anything: it waits, and then begins afresh. When one estimator did both jobs, frames were played late.
class LinkClock {
 public:
  // `apparent` is arrival less sending, each on its own host's clock; `at` is when it passed this host.
  // `queues` is what both ends believe to be waiting on their last miles. Returns this datagram's queueing.
  Duration add(Instant now, Way way, Instant at, Duration apparent, Duration queues);
  // As in ClearWay, for the timings that follow.
  void set_way_in_clear(bool is_clear) { way_in_is_clear_ = is_clear; }

  // There is a timing for each way; all below is then valid.
  bool ready() const { return floors_.ready(); }
  // Holds until `now` + holds_for().
  ClockOffset offset(Instant now) const;
  Duration holds_for() const;
  // By how much the low end of that reading lies above what the timings alone prove, or a clear way in. No
  // queue can make it wrong by more.
  Duration unproven(Instant now, const ClockOffset& reading) const;
  // By how much its low end lies above the middle of every recent round trip.
  Duration unconfirmed() const;
  // Any queue that it was set behind has drained, and the timings have shown it.
  bool is_borne_out(Instant now) const { return spell_.is_calm(to_ms(now - first_at_)); }
  // The path has lately changed, or the jitter is heavy, so that more timings would help.
  bool is_relearning(Instant now) const { return now < vague_until_ || floors_.is_relearning(now); }
  const CausalBounds& bounds() const { return bounds_; }
  void allow_for_drift(double drift) { bounds_.allow_for(drift); }
  const DelayFloors& floors() const { return floors_; }

 private:
  // News of a queue lags behind it. A link's first spell has only the link's own youth to wait out.
  static constexpr double kFirstCalmMs = 250;

  void note_middle(const Spell::Sample& sample);
  void check_for_runaway(double now, double out);
  void limit_runaway(const Spell::Sample& sample);
  void begin_spell();
  void reckon(double now);
  double clear_low(Instant at) const;
  void narrow(OffsetRange& range, Instant at) const;

  Instant first_at_ = kNever;
  CausalBounds bounds_;
  DelayFloors floors_;
  ClearWay clear_way_;
  UnseenRunaway unseen_runaway_;
  bool way_in_is_clear_ = false;
  Spell spell_{kFirstCalmMs};
  bool vouched_ = false;           // any spell so far
  OffsetRange carried_;            // from the spells before this one
  OffsetRange range_;              // as of the latest timing
  double carried_round_trip_ = 0;  // on which that rests
  double latest_in_ = 0;
  double least_round_trip_ = OffsetRange::kUnbounded;  // as timed, so that no drift is in it
  double highest_middle_ = -OffsetRange::kUnbounded;
  double highest_middle_at_ = 0;
  Duration unproven_{};
  Duration drained_{};  // by how much a queue that has since drained may have made the range late
  Instant vague_until_ = kLongAgo;
};

}  // namespace tidemesh
