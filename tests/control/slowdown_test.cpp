#include "control/slowdown.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>

#include "control/frame_rate.h"

namespace tidemesh {
namespace {

// Viewers whose wait grows with each step that is given back, who miss frames beyond 2 ms, and whose reports
// come 0.7 s late.
class SlowdownTest : public testing::Test {
 protected:
  // Returns for how long they missed frames.
  Duration run(Duration span, double wait_at_full_rate_ms) {
    Duration missing{};
    for (const Instant end = now_ + span; now_ < end; now_ += 100ms) {
      const auto wait_ms = static_cast<float>(wait_at_full_rate_ms / std::pow(1.6, slowdown.steps()));
      if (wait_ms > 2) missing += 100ms;
      reports_.push_back({wait_ms, wait_ms > 2 ? 0.1f : 0});
      slowdown.update(now_, reports_.front(), slowdown.steps());
      reports_.pop_front();
    }
    return missing;
  }

  void hear(Duration span, ViewerLoad load, uint8_t usual_steps = 0) {
    for (const Instant end = now_ + span; now_ < end; now_ += 100ms) slowdown.update(now_, load, usual_steps);
  }

  Slowdown slowdown;

 private:
  std::deque<ViewerLoad> reports_ = std::deque<ViewerLoad>(7);
  Instant now_{1h};
};

TEST_F(SlowdownTest, NeitherALongWaitNorMissesAloneSlowACamera) {
  hear(30s, {.wait_ms = 8, .missed = 0.004f});
  hear(30s, {.wait_ms = 0.7f, .missed = 0.3f});
  EXPECT_EQ(slowdown.steps(), 0);
}

TEST_F(SlowdownTest, ItSeldomTriesAgainWhatWasTooMuch) {
  EXPECT_LT(run(10s, 9), 5s);
  EXPECT_LT(run(10min, 9), 10s);
  EXPECT_EQ(slowdown.steps(), 4);
}

TEST_F(SlowdownTest, FullRateIsBackWithinTenSecondsOfReliefFromAnyDepth) {
  for (const double wait_ms : {2.2, 3.5, 9.0, 14.0, 25.0, 100.0}) {
    run(100s, wait_ms);
    EXPECT_GT(slowdown.steps(), 0) << wait_ms;
    run(10s, 0.7);
    EXPECT_EQ(slowdown.steps(), 0) << wait_ms;
  }
}

TEST_F(SlowdownTest, MachinesThatAreAlwaysSlowToWakeDoNotKeepACameraDown) {
  hear(3s, {.wait_ms = 4, .missed = 0.1f});
  EXPECT_GT(slowdown.steps(), 0);
  hear(40s, {.wait_ms = 4});
  EXPECT_EQ(slowdown.steps(), 0);
}

TEST_F(SlowdownTest, OtherCamerasDrawItDownOnlyOnceItsOwnViewersAreShort) {
  hear(10s, {.wait_ms = 1}, 255);
  EXPECT_EQ(slowdown.steps(), 0);
  hear(500ms, {.wait_ms = 2, .missed = 0.02f}, 255);
  EXPECT_EQ(slowdown.steps(), Slowdown::kMostSteps);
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
