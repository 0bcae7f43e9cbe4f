#include "control/slowdown.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>

#include "control/frame_rate.h"
#include "governor/strain.h"

namespace tidemesh {
namespace {

TEST(Slowdown, TakesAllItsStepsBetweenTheRemediesAndTheTiles) {
  EXPECT_EQ(Slowdown::steps_for(Strain::kCamerasFrom, Slowdown::kMostSteps), 0);
  EXPECT_EQ(Slowdown::steps_for(Strain::kTilesFrom, 0), Slowdown::kMostSteps);
  EXPECT_EQ(Slowdown::steps_for(1e6, 0), Slowdown::kMostSteps);
}

TEST(Slowdown, AStrainBetweenTwoStepsKeepsWhicheverItHas) {
  const double between = std::lerp(Strain::kCamerasFrom, Strain::kTilesFrom, 2.5 / Slowdown::kMostSteps);
  EXPECT_EQ(Slowdown::steps_for(between, 2), 2);
  EXPECT_EQ(Slowdown::steps_for(between, 3), 3);
}

TEST(Slowdown, StepsCostRateAndThenFramesASecond) {
  const RateRange range{Rate::from_kbps(100), Rate::from_kbps(400)};
  EXPECT_EQ(Slowdown::level_after(0, range), range.max);
  EXPECT_EQ(Slowdown::level_after(3, range), range.min);
  EXPECT_EQ(frame_rate_at(Slowdown::level_after(4, range), range.min), 20);
  EXPECT_EQ(frame_rate_at(Slowdown::level_after(Slowdown::kMostSteps, range), range.min), 10);
}

}  // namespace
}  // namespace tidemesh
