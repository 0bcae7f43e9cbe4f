#include "relay/parity_budget.h"

#include <algorithm>
#include <cmath>

namespace tidemesh {
namespace {

// For each review.
constexpr double kRemembered = 0.6;
constexpr double kTightening = 0.7;
constexpr double kEasing = 1.15;
constexpr double kLeastRation = 0.005;
constexpr double kIdleBelow = 0.45;
constexpr double kIdleRamp = 0.25;

}  // namespace

void ParityBudget::review(double utilisation) {
  const double room = std::clamp((limits_.to - utilisation) / (limits_.to - limits_.from), 0.0, 1.0);
  const double share = std::lerp(limits_.least, limits_.ample, room * room);
  ration_ =
      std::clamp(ration_ * (parity_ > share * needed_ ? kTightening : kEasing), kLeastRation,
                 std::lerp(1, limits_.lavish, std::clamp((kIdleBelow - utilisation) / kIdleRamp, 0.0, 1.0)));
  needed_ *= kRemembered;
  parity_ *= kRemembered;
}

}  // namespace tidemesh
