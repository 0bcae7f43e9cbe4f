#include "control/slowdown.h"

#include <cmath>

#include "base/ramp.h"
#include "control/frame_rate.h"
#include "governor/strain.h"

namespace tidemesh {
namespace {

constexpr uint8_t kStepsOfRate = Slowdown::kMostSteps + 1 - kFrameRates.size();
// In steps. Over a half, so that a strain between two does not flap.
constexpr double kMovesBeyond = 0.75;

}  // namespace

uint8_t Slowdown::steps_for(double strain, uint8_t present) {
  const double wanted = kMostSteps * ramp(strain, Strain::kCamerasFrom, Strain::kTilesFrom);
  return std::abs(wanted - present) > kMovesBeyond ? static_cast<uint8_t>(std::lround(wanted)) : present;
}

Rate Slowdown::level_after(uint8_t steps, RateRange range) {
  if (steps >= kStepsOfRate) return level_at(kFrameRates[steps - kStepsOfRate], range.min);
  return range.max * std::pow(range.min / range.max, static_cast<double>(steps) / kStepsOfRate);
}

}  // namespace tidemesh
