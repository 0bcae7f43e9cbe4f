#pragma once

#include <algorithm>

#include "base/smoothing.h"

namespace tidemesh {

// The mean of a queue, at its height in the last few seconds. It is slow to fall, since a node that has shed
// its work is prompt only for having done so.
class Lag {
 public:
  void add(Duration elapsed, Duration queue) {
    mean_ms_ += (to_ms(std::clamp(queue, Duration{}, kLongest)) - mean_ms_) * weight_of(elapsed, kRisesIn);
    held_ms_ = std::max(mean_ms_, std::lerp(held_ms_, mean_ms_, weight_of(elapsed, kFallsIn)));
  }
  Duration value() const { return from_ms(held_ms_); }

 private:
  // So that no queue is remembered for over 10 s.
  static constexpr Duration kLongest = 32ms;
  static constexpr Duration kRisesIn = 700ms;
  static constexpr Duration kFallsIn = 4s;

  double mean_ms_ = 0;
  double held_ms_ = 0;
};

}  // namespace tidemesh
