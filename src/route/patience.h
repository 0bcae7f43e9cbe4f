#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace tidemesh {

// How much longer than usual a node waits before it gives a peer up for dead. Where processors are full,
// answers are late, and every false verdict makes more work for all: 600 nodes once changed routes 50 times a
// second each, and never recovered. So each verdict that proves false makes the next one slower.
class Patience {
 public:
  Duration at(Instant now) const {
    if (extra_ms_ == 0) return {};
    return from_ms(extra_ms_ * std::exp2(-to_ms(now - raised_at_) / to_ms(kHalvesIn)));
  }

  void on_false_verdict(Instant now) {
    extra_ms_ = std::min(to_ms(at(now)) * kGrowth + kStepMs, kMostMs);
    raised_at_ = now;
  }

 private:
  // One false verdict alone costs next to nothing, and ten in a row reach the most.
  static constexpr double kStepMs = 5;
  static constexpr double kGrowth = 1.5;
  static constexpr double kMostMs = 500;
  static constexpr Duration kHalvesIn = 4s;

  double extra_ms_ = 0;
  Instant raised_at_;
};

}  // namespace tidemesh
