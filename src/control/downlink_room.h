#pragma once

#include <algorithm>
#include <cmath>

#include "base/ramp.h"
#include "base/time.h"
#include "receive/loss_weight.h"

namespace tidemesh {

// What a downlink with this usual queue has room for. Repair symbols that fill it make frames late, which
// calls for more of them. A frame's own parity adds half to it or nothing, so it gives way first. Mixes come
// in any amount, and so they take what is left. See journal/bug-slow-viewer.md for the measurements.
class DownlinkRoom {
 public:
  static constexpr double kLeast = 0.004;

  explicit DownlinkRoom(Duration strain) : strain_ms_(std::max(to_ms(strain), kLeastStrainMs)) {}

  // For parity. It is a bound and no factor, or misses would win back all that the queue had taken off.
  double most_loss_weight() const {
    return LossWeight::kMost * std::pow(kLeast / LossWeight::kMost, ramp(strain_ms_, kIdleMs, kNoParityMs));
  }
  // How much of their worth mixes keep, from 0 to 1.
  double for_mixes() const { return ramp(strain_ms_, kFullMs, kCrowdedMs); }
  double most_mixes_per_symbol() const { return kMixesHalfway * std::max(kFullMs / strain_ms_ - 1, 0.0); }

 private:
  static constexpr double kLeastStrainMs = 0.01;
  static constexpr double kIdleMs = 1;
  static constexpr double kCrowdedMs = 7;
  // With 8, large frames went bare. With 16, small ones were crowded out.
  static constexpr double kNoParityMs = 12;
  static constexpr double kFullMs = 16;
  // At half of that. 0.25 missed 40% more frames.
  static constexpr double kMixesHalfway = 0.15;

  double strain_ms_;
};

}  // namespace tidemesh
