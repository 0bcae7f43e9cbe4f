#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tidemesh {

// The age past which a frame is in time, but in the tail: too close to its deadline.
inline Duration tail_age(Duration deadline) { return from_ms(0.89 * to_ms(deadline)); }

// What a receiver bids, in symbols, for a frame not to come close to its deadline. It rises until few do,
// so parity goes to the receivers with the worst delay, and only as much as they need.
class TailPrice {
 public:
  explicit TailPrice(Duration deadline) : tail_age_(tail_age(deadline)) {}

  // A frame was complete at this age.
  void add(Duration age) { price_ = std::clamp(price_ + (age > tail_age_) - kAllowance, 0.0, kMost); }
  uint8_t symbols() const { return static_cast<uint8_t>(price_); }

 private:
  // The share of frames in the tail at which the price holds still.
  static constexpr double kAllowance = 0.007;
  static constexpr double kMost = 200;

  const Duration tail_age_;
  double price_ = 0;
};

}  // namespace tidemesh
