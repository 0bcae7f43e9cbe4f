#include "estimate/stall_detector.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

class Stalls : public testing::Test {
 protected:
  void hear(Duration length, Duration gap) {
    for (const Instant end = now + length; now < end;) detector.on_datagram(now += gap);
  }

  Instant now{1h};
  StallDetector detector;
};

TEST_F(Stalls, ABusyNodeTakesAShortSilenceForItsOwnButNotALongOne) {
  hear(2s, 500us);
  EXPECT_FALSE(detector.is_stalled(now + 5ms));
  EXPECT_TRUE(detector.is_stalled(now + 20ms));
  EXPECT_FALSE(detector.is_stalled(now + 200ms));
}

TEST_F(Stalls, OneThatHearsLittleCannotTell) {
  hear(20s, 33ms);
  EXPECT_FALSE(detector.is_stalled(now + 100ms));
  EXPECT_EQ(detector.share(), 0);
}

TEST_F(Stalls, TheirShareOfTheTimeIsMeasuredAndForgottenAndAPauseIsNone) {
  for (int second = 0; second < 90; ++second) {
    hear(950ms, 500us);
    now += 50ms;
  }
  EXPECT_NEAR(detector.share(), 0.05, 0.005);
  hear(60s, 500us);
  now += 4s;
  hear(1s, 500us);
  EXPECT_LT(detector.share(), 0.002);
}

TEST_F(Stalls, TheQuietAfterEachLargeFrameIsNone) {
  for (const Duration quiet : {190ms, 90ms}) {
    detector = {};
    for (int frame = 0; frame < 20; ++frame) {
      now += quiet;
      hear(10ms, 25us);
    }
    EXPECT_FALSE(detector.is_stalled(now + 60ms));
  }
}

}  // namespace
}  // namespace tidemesh
