#include "relay/parity_budget.h"

#include <algorithm>
#include <cmath>

#include "base/ramp.h"

namespace tidemesh {
namespace {

// For each review.
constexpr double kRemembered = 0.6;
constexpr double kTightening = 0.7;
constexpr double kEasing = 1.15;
constexpr double kLeastWeight = 0.005;
// Between these two utilisations, the weight may rise from 1 to `lavish`.
constexpr double kIdleBelow = 0.45;
constexpr double kAllIdleBelow = 0.2;

}  // namespace

void ParityBudget::review(double utilisation) {
  const double room = ramp(utilisation, limits_.to, limits_.from);
  const double share = std::lerp(limits_.least, limits_.ample, room * room);
  const double most = std::lerp(1, limits_.lavish, ramp(utilisation, kIdleBelow, kAllIdleBelow));
  weight_ = std::clamp(weight_ * (parity_ > share * needed_ ? kTightening : kEasing), kLeastWeight, most);
  needed_ *= kRemembered;
  parity_ *= kRemembered;
}

}  // namespace tidemesh
