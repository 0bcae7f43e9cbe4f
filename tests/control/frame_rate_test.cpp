#include "control/frame_rate.h"

#include <gtest/gtest.h>

#include "control/camera_rate.h"

namespace tidemesh {
namespace {

constexpr Rate kbps(double rate) { return Rate::from_kbps(rate); }

class FrameRateTest : public testing::Test {
 protected:
  void run(Duration span, std::optional<Rate> limit) {
    for (const Instant end = now_ + span; now_ < end; now_ += 100ms) {
      camera.update(now_, {.worst = limit, .typical = limit}, kbps(10'000));
      camera.poll_target();
      camera.admit(now_, static_cast<size_t>(camera.target().bytes_in(100ms)));
      if (const auto frames = camera.poll_frame_rate()) told.push_back(frames->per_second);
    }
  }

  CameraRate camera{{kbps(100), kbps(400)}, kbps(400), Instant{1h}};
  std::vector<int> told;

 private:
  Instant now_{1h};
};

TEST_F(FrameRateTest, AShortageCostsRateFirstAndFramesOnlyAtTheFloor) {
  run(15s, kbps(120));
  EXPECT_NEAR(camera.target().kbps(), 120, 5);
  EXPECT_TRUE(told.empty());

  run(15s, kbps(60));
  EXPECT_EQ(camera.target(), kbps(100));
  EXPECT_EQ(told.back(), 15);
  EXPECT_NEAR(camera.following().kbps(), 60, 1);

  run(15s, kbps(1));
  EXPECT_EQ(camera.target(), kbps(100));
  EXPECT_EQ(told.back(), 10);
}

TEST_F(FrameRateTest, BothAreBackWithinTenSecondsOfRelief) {
  run(20s, kbps(1));
  run(10s, std::nullopt);
  EXPECT_EQ(camera.target(), kbps(400));
  EXPECT_EQ(told.back(), 0);
}

TEST_F(FrameRateTest, AnApplicationThatSetsItsCameraAgainHearsOfTheLimitAgain) {
  run(20s, kbps(1));
  told.clear();
  camera.set_range(camera.range(), Instant{1h + 20s});
  run(100ms, kbps(1));
  EXPECT_EQ(told, std::vector{10});
}

TEST(FrameRate, TheLowestLevelOfAnyFloorIsARate) { EXPECT_GT(levels_of({kbps(10), kbps(400)}).min, Rate{}); }

}  // namespace
}  // namespace tidemesh
