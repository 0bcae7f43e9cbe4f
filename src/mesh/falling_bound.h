#pragma once

#include <limits>

namespace tidemesh {

// The best of many lower bounds on something that falls by at most `rate` times the time that passes.
struct FallingBound {
  double since = 0;
  double low = -std::numeric_limits<double>::infinity();

  double at(double now, double rate) const { return low - rate * (now - since); }
  void raise(const FallingBound& other, double rate) {
    if (other.low > at(other.since, rate)) *this = other;
  }
};

}  // namespace tidemesh
