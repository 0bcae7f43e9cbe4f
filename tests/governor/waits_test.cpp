#include "governor/waits.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tidemesh {
namespace {

class Stalls : public testing::Test {
 protected:
  void hear(Duration length, Duration gap) {
    for (const Instant end = now + length; now < end;) waits.on_datagram(now += gap, {});
  }
  // With 400 timings each way in a second, each as late as `queued` says for its millisecond in that second.
  void pass(int seconds, auto queued) {
    for (int timing = 0; timing < seconds * 400; ++timing) {
      for (const Waits::Way way : {Waits::Way::in, Waits::Way::out})
        waits.on_timing(now + timing * 2500us, way, queued(timing % 400 * 2500us));
      if (timing % 40 == 0) waits.update(100ms);
    }
  }

  Instant now{1h};
  Waits waits;
};

TEST_F(Stalls, ABusyNodeTakesAShortSilenceForItsOwnButNotALongOne) {
  hear(2s, 500us);
  EXPECT_FALSE(waits.is_stalled(now + 5ms));
  EXPECT_TRUE(waits.is_stalled(now + 20ms));
  EXPECT_FALSE(waits.is_stalled(now + 200ms));
}

TEST_F(Stalls, OneThatHearsLittleCannotTell) {
  hear(20s, 33ms);
  EXPECT_FALSE(waits.is_stalled(now + 100ms));
  EXPECT_EQ(waits.tail(), 0);
}

TEST_F(Stalls, TheirShareOfTheTimeIsMeasuredAndForgottenAndAPauseIsNone) {
  pass(90, [](Duration at) { return std::max<Duration>(60ms - at, 0ms); });
  EXPECT_NEAR(waits.tail(), 0.05, 0.01);
  pass(60, [](Duration) { return 0ms; });
  waits.on_turn(4s);
  EXPECT_LT(waits.tail(), 0.002);
}

TEST_F(Stalls, ThoseOfTwoInThreeSendersAreNotThisNodesOwn) {
  Random random{1};
  pass(30, [&](Duration) { return random.chance(0.67 * 0.3) ? 30ms : 0ms; });
  EXPECT_LT(waits.tail(), 0.01);
  EXPECT_LT(waits.in_network(), 1ms);
}

TEST_F(Stalls, ThoseThatTakeLongToDrainAreAQueue) {
  pass(5, [](Duration at) { return std::max<Duration>(30ms - at % 100ms, 0ms); });
  EXPECT_LT(waits.in_network(), 3ms);
  pass(5, [](Duration at) { return std::max<Duration>(30ms - at % 100ms / 3, 0ms); });
  EXPECT_GT(waits.in_network(), 8ms);
}

TEST_F(Stalls, TheQuietAfterEachLargeFrameIsNone) {
  for (const Duration quiet : {190ms, 90ms}) {
    waits = {};
    for (int frame = 0; frame < 20; ++frame) {
      now += quiet;
      hear(10ms, 25us);
    }
    EXPECT_FALSE(waits.is_stalled(now + 60ms));
  }
}

}  // namespace
}  // namespace tidemesh
