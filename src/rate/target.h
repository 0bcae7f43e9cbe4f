#pragma once

#include <optional>

#include "base/rate.h"

namespace tidemesh {

// Turns a noisy price into a camera's target. It follows a real change within half a second, and then
// averages over an ever longer time, so that the target comes to rest. It starts at the ceiling.
class Target {
 public:
  Target(RateRange range, Instant now);

  void set_range(RateRange range) { range_ = range; }
  // Call about ten times a second. With no price, nothing holds the camera back.
  void update(Instant now, std::optional<Rate> price);

  Rate rate() const;

 private:
  bool has_fallen(Instant now, Duration elapsed, double latest);
  bool has_risen(Instant now);

  RateRange range_;
  Instant started_at_;
  Instant updated_at_;
  // Logarithms of rates, so that a rise and a fall of the same ratio weigh alike.
  double recent_;
  double settled_;
  double shortfall_s_ = 0;  // of the price below the target, summed over time
  Instant above_since_ = kNever;
  Instant astray_since_ = kNever;
  Instant moved_at_ = kLongAgo;
};

}  // namespace tidemesh
