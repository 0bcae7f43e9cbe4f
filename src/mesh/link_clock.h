#pragma once

#include <limits>

#include "mesh/peer.h"

namespace tidemesh {

// Works out a link's clock offset and its least round trip from one-way timings. See journal/time.md.
//
// No datagram arrives before it is sent, so every timing bounds the offset: from above if it came in, from
// below if it went out. The tightest bounds are kept, and loosened as time passes by as much as the drift is
// in doubt. The offset is their middle. Their gap, less the least gap ever seen, is what queues may have
// added. A queue that is older than the link would be inside that least gap. So until both ends have vouched
// for their last miles being empty, it claims only what the bounds prove.
class LinkClock {
 public:
  enum class Way : uint8_t { in, out };

  // `apparent` is arrival less sending, each on its own host's clock; `at` is when it passed this host.
  // `queues` is what both ends believe to be waiting on their last miles. Returns this datagram's queueing.
  Duration add(Instant now, Way way, Instant at, Duration apparent, Duration queues);

  // There is a timing for each way; all below is then valid.
  bool ready() const { return ways_[0].count > 0 && ways_[1].count > 0; }
  // Holds until `now` + holds_for().
  ClockOffset offset(Instant now) const;
  Duration holds_for() const;
  // The path has lately changed, or the jitter is heavy, so that more timings would help.
  bool is_relearning(Instant now) const { return now < relearn_until_; }
  Duration jitter() const { return from_ms(jitter_ms_); }
  Duration base_rtt() const { return from_ms(base_ms_); }
  // What it took for a longer path may be two queues, one each way, which it would then not show.
  bool has_lengthened() const;

 private:
  static constexpr double kUnknown = std::numeric_limits<double>::infinity();

  static constexpr double kFirstDriftError = 2100e-6;  // two clocks, each up to 1,000 ppm out

  // The queueing seen one way during the present review period.
  struct Period {
    double least_ms = kUnknown;
    double sum_ms = 0;
    int count = 0;
    double least_or_zero_ms() const { return count > 0 ? least_ms : 0; }
    double spread_ms() const { return sum_ms / count - least_ms; }
  };
  struct Bound {
    double least_ms = kUnknown;  // the least apparent delay, as of `aged_to_`
    double latest_ms = 0;
    // How far it lies below every other timing: the path may have been shorter for an instant.
    double lone_ms = 0;
    double tightened_ms = 0;         // during the present fall, or else by the latest timing
    Instant met_at = kLongAgo;       // when a timing last came near it
    Instant unqueued_at = kLongAgo;  // when one that came within the jitter of it passed this host
    uint32_t count = 0;
    Period period;
  };
  // An earlier reading, against which the drift is measured.
  struct Mark {
    Instant at = kLongAgo;
    double middle_ms = 0;
    double gap_ms = kUnknown;
  };

  double gap_ms() const { return ways_[0].least_ms + ways_[1].least_ms; }
  double middle_ms() const { return (ways_[0].least_ms - ways_[1].least_ms) / 2; }
  double error_ms(double gap) const;
  double hidden_ms() const;
  double caution_ms() const;
  double loosening(Way way) const;
  bool was_lately_full(Instant now) const;
  void age(Instant now);
  void tighten(Bound& bound, double apparent_ms);
  void update_jitter(Bound& bound, double apparent_ms);
  void shift_both(double ms);
  void note_queues(Instant now, Duration queues);
  void update_base(Instant now);
  void settle_fall(Instant now);
  void update_drift(Instant now);
  void notice_step(Instant now);
  void review(Instant now, double queues_ms);

  std::array<Bound, 2> ways_;
  Instant aged_to_ = kLongAgo;
  Instant ready_at_ = kNever;
  double base_ms_ = kUnknown;
  bool vouched_ = false;  // the base holds no queue
  Instant calm_since_ = kNever;
  double unrest_ms_ = 0;   // the queues that the two ends have lately told of, fading
  double jitter_ms_ = 0;   // the mean change from one timing to the next
  double raised_ms_ = 0;   // added to each way because the path seemed to have grown longer
  double crept_ms_ = 0;    // since then, how much more the way in has fallen than the way out
  double doubted_ms_ = 0;  // how much of the rise the base leaves out, for each way

  double fall_ms_ = 0;  // by how much the round trip has just shortened, perhaps one way only so far
  Instant fall_until_ = kLongAgo;
  Instant relearn_until_ = kLongAgo;
  Instant full_at_ = kLongAgo;  // either end's last mile

  double drift_ = 0;
  double drift_error_ = kFirstDriftError;
  double drift_span_ms_ = kUnknown;  // over which it was measured
  std::array<Mark, 5> marks_;        // newest first
  Instant next_mark_at_ = kLongAgo;

  Instant review_at_ = kNever;
  double reviewed_queues_ms_ = kUnknown;
  int lopsided_reviews_ = 0;
};

}  // namespace tidemesh
