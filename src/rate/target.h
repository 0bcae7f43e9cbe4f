#pragma once

#include <optional>

#include "base/rate.h"

namespace tidemesh {

// Turns a noisy price into a camera's target. It follows a real change within a second, and then averages
// over an ever longer time, so that the target comes to rest. It starts at the ceiling.
class Target {
 public:
  Target(RateRange range, Instant now);

  void set_range(RateRange range) { range_ = range; }
  // Call about ten times a second. With no price, nothing holds the camera back.
  void update(Instant now, std::optional<Rate> price);

  Rate rate() const;

 private:
  bool price_has_moved(Instant now, Duration elapsed);
  double least_move() const;

  RateRange range_;
  Instant updated_at_;
  // Logarithms of rates, so that a rise and a fall of the same ratio weigh alike.
  double recent_;
  double settled_;
  double noise_ = 0;  // mean distance between the two, at rest
  Instant apart_since_ = kNever;
  Instant behind_since_ = kNever;
  Instant moved_at_ = kLongAgo;
};

}  // namespace tidemesh
