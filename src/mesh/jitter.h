#pragma once

#include <algorithm>
#include <cmath>

namespace tidemesh {

// The mean change from one delay to the next, in milliseconds. Once that is known, a change far beyond it is
// a queue, and counts for little.
class Jitter {
 public:
  void add(double change_ms) {
    changes_ = std::min(changes_ + 1, kMemory);
    if (changes_ >= kMemory / 2) change_ms = std::clamp(change_ms, -most_ms(), most_ms());
    mean_ms_ += (std::abs(change_ms) - mean_ms_) / changes_;
  }
  double ms() const { return mean_ms_; }

 private:
  static constexpr double kMemory = 16;

  double most_ms() const { return 3 * mean_ms_ + 1.5; }

  double mean_ms_ = 0;
  double changes_ = 0;
};

}  // namespace tidemesh
