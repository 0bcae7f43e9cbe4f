#pragma once

#include <algorithm>

namespace tidemesh {

// 0 up to `from`, rising evenly to 1 at `to`. If `to` is the smaller, it rises as the value falls.
// Rules that set in along a ramp do not flap as they would at a threshold.
constexpr double ramp(double value, double from, double to) {
  return std::clamp((value - from) / (to - from), 0.0, 1.0);
}

}  // namespace tidemesh
