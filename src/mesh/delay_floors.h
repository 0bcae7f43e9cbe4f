#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "mesh/corridor.h"
#include "mesh/jitter.h"

namespace tidemesh {

// The least delay that a link has shown each way, above which a timing has been queued.
//
// The floors loosen as time passes, by as much as the drift is in doubt, and follow a path that changes its
// length. They must be quick about that, and so are sometimes wrong: see absorbed_since().
class DelayFloors {
 public:
  // What is known of a queue is the least of several timings, so it errs low.
  static constexpr double kQueueMargin = 1.5;

  // As in LinkClock. `vouched` is whether the floors are known to hold no queue. Nothing if the timing is
  // impossible, because a clock has jumped: a host was suspended.
  std::optional<Duration> add(Instant now, Way way, Instant at, Duration apparent, Duration queues,
                              bool vouched);
  // As of the latest timing.
  void learn(const OffsetRange& offset);

  // There is a timing for each way; all below is then valid.
  bool ready() const { return ways_[0].count > 0 && ways_[1].count > 0; }
  // The path has lately changed, so that more timings would help.
  bool is_relearning(Instant now) const { return now < relearn_until_; }
  Duration jitter() const { return from_ms(jitter_.ms()); }
  Duration base_rtt() const { return from_ms(base_ms_); }
  // The same, without what it has taken for a longer path.
  Duration lowest_rtt() const { return from_ms(std::max(base_ms_ - 2 * (raised_ms_ - doubted_ms_), 0.0)); }
  // How much of a lasting queue each floor may have taken in by loosening, since the base was this.
  // A round trip does not drift, so the two floors' sum shows it, though not which way it stands.
  Duration absorbed_since(Duration base) const;
  // What it took for a longer path may be two queues, one each way, which it would then not show.
  bool has_lengthened() const;
  // When a longer path last turned out to be over. What set out before then took that path, and met no queue.
  Instant shortened_at() const { return shortened_at_; }
  bool was_lately_full(Instant now) const;  // either end's last mile

 private:
  static constexpr double kUnknown = OffsetRange::kUnbounded;

  // The queueing seen one way during the present review period.
  struct Period {
    double least_ms = kUnknown;
    double sum_ms = 0;
    int count = 0;
    double spread_ms() const { return sum_ms / count - least_ms; }
  };
  struct Floor {
    double least_ms = kUnknown;  // the least apparent delay, as of `aged_to_`
    double latest_ms = 0;
    double tightened_ms = 0;    // during the present fall, or else by the latest timing
    Instant met_at = kLongAgo;  // when a timing last came near it
    double unmet_ms = 0;        // the least queueing since the last whole period began
    uint32_t count = 0;
    Period period;
  };

  double gap_ms() const { return ways_[0].least_ms + ways_[1].least_ms; }
  double loosening(Way way) const;
  void learn_drift(double least, double most);
  void age(Instant now);
  void tighten(Floor& floor, double apparent_ms);
  void shift_both(double ms);
  void update_base(Instant now, bool vouched);
  void settle_fall(Instant now);
  void notice_step(Instant now);
  void review(Instant now, double queues_ms);

  std::array<Floor, 2> ways_;
  Instant aged_to_ = kLongAgo;
  Instant ready_at_ = kNever;
  double base_ms_ = kUnknown;
  Jitter jitter_;
  double raised_ms_ = 0;   // added to each way because the path seemed to have grown longer
  double crept_ms_ = 0;    // since then, how much more the way in has fallen than the way out
  double doubted_ms_ = 0;  // how much of the rise the base leaves out, for each way

  double fall_ms_ = 0;  // by how much the round trip has just shortened, perhaps one way only so far
  Instant fall_until_ = kLongAgo;
  Instant relearn_until_ = kLongAgo;
  Instant full_at_ = kLongAgo;
  Instant shortened_at_ = kLongAgo;

  double drift_ = 0;
  double drift_error_ = OffsetRange::kMostDrift;

  Instant review_at_ = kNever;
  double reviewed_queues_ms_ = kUnknown;
  int lopsided_reviews_ = 0;
};

}  // namespace tidemesh
