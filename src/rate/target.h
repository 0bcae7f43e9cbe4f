#pragma once

#include <optional>

#include "base/rate.h"
#include "rate/distrust.h"

namespace tidemesh {

// Turns a noisy price into a camera's target. After news of a change it follows the price for a few seconds.
// Then it rests, and does not move at all unless there is more news, or the price stays far off for seconds.
// Before 10 s have passed it is still, however restless the price, until there is a sign of another change.
// It starts at the ceiling.
class Target {
 public:
  Target(RateRange range, Instant now);

  void set_range(RateRange range, Instant now);
  // The meeting has certainly changed, though perhaps too little for news.
  void on_change(Instant now);
  // Call about ten times a second. With no price, nothing holds the camera back. See Upheaval for `news`.
  void update(Instant now, std::optional<Rate> price, bool news);

  Rate rate() const;

 private:
  double without_dip(Instant now, double latest) const;
  void follow(Instant now, Duration elapsed, double latest);
  void rest(Instant now);
  bool has_moved(double latest) const;
  bool has_fallen(Instant now, Duration elapsed, double latest);
  bool is_above(double by) const;
  void jump(Instant now, double to);
  double level() const;

  RateRange range_;
  Instant started_at_;
  Instant updated_at_;
  // Logarithms of rates, so that a rise and a fall of the same ratio weigh alike.
  double recent_;
  double settled_;
  double usual_;  // the price over the last few seconds
  Distrust distrust_;
  double shortfall_s_ = 0;  // of the price below the target, summed over time
  Instant above_since_ = kNever;
  Instant below_since_ = kNever;
  Instant mean_since_;
  Instant rests_at_;
  Instant still_at_;
  Instant news_at_ = kLongAgo;
  Instant jumped_at_ = kLongAgo;
  Instant fell_at_ = kLongAgo;
};

}  // namespace tidemesh
