#pragma once

#include <cstdint>

#include "base/rate.h"

namespace tidemesh {

// By how many steps a camera has slowed down for its viewers' machines. The first three take it from its
// ceiling to its floor, and the rest cost frames a second. See journal/frame-rate.md.
struct Slowdown {
  static constexpr uint8_t kMostSteps = 6;

  // For the strain of the viewer in the middle: see LocalHealth.
  static uint8_t steps_for(double strain, uint8_t present);
  // The level at which a camera sends after so many: see frame_rate.h.
  static Rate level_after(uint8_t steps, RateRange range);
};

}  // namespace tidemesh
