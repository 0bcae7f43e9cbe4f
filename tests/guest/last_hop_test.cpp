#include "guest/last_hop.h"

#include <gtest/gtest.h>

namespace tidemesh::guest {
namespace {

class AGuestsLastHop : public testing::Test {
 protected:
  static constexpr Duration kWallLead = 1'000'000s;

  void time_for(Duration time, Duration up, Duration down) {
    for (const Instant end = now_ + time; now_ < end; now_ += 100ms) {
      hop_.add_wall_reading(now_, now_.time_since_epoch() + kWallLead + wall_error_ - up);
      hop_.add_round_trip(now_, up + down, {kWallLead, std::nullopt});
      was_trusted_ |= hop_.least(0ms).up > 0ms;
    }
  }
  std::pair<Duration, Duration> ways() const { return {hop_.least(1ms).up, hop_.least(1ms).down}; }
  static std::pair<Duration, Duration> of(Duration up, Duration down) { return {up, down}; }

  LastHop hop_;
  bool was_trusted_ = false;
  Instant now_{1000s};
  Duration wall_error_ = 2s;
};

TEST_F(AGuestsLastHop, IsTakenToBeEvenOnceItHasBeenLevelForEightSeconds) {
  time_for(7500ms, 20ms, 20ms);
  EXPECT_EQ(ways(), of(0ms, 0ms));
  time_for(1s, 20ms, 20ms);
  EXPECT_EQ(ways(), of(19ms, 19ms));
}

TEST_F(AGuestsLastHop, DoesNotTakeALaterQueueForDistanceAndBeginsAfreshOnAShorterPath) {
  time_for(17s, 20ms, 20ms);
  time_for(60s, 20ms, 50ms);
  EXPECT_EQ(ways(), of(19ms, 19ms));
  time_for(100ms, 5ms, 5ms);
  EXPECT_EQ(ways(), of(0ms, 0ms));
  time_for(10s, 5ms, 5ms);
  EXPECT_EQ(ways(), of(4ms, 4ms));
}

TEST_F(AGuestsLastHop, IsNotTrustedBehindATransfersQueue) {
  for (int second = 0; second < 60; ++second) time_for(1s, 5ms, 30ms + 1ms * (second % 12));
  EXPECT_FALSE(was_trusted_);
}

TEST_F(AGuestsLastHop, NorOnThePlateauOfAFastOne) {
  for (int tenth = -90; tenth < 90; ++tenth) time_for(100ms, 5ms, 40ms + 16us * tenth * tenth * tenth / 1000);
  EXPECT_FALSE(was_trusted_);
}

TEST_F(AGuestsLastHop, NorBehindALongQueueThatKeepsStill) {
  time_for(60s, 5ms, 85ms);
  EXPECT_EQ(ways(), of(0ms, 0ms));
}

TEST_F(AGuestsLastHop, WallClocksShowThatItIsLopsidedAndAStepDoesNotUndoThat) {
  wall_error_ = 0ms;
  time_for(10s, 5ms, 55ms);
  EXPECT_EQ(ways(), of(4ms, 29ms));
  wall_error_ = -25ms;
  time_for(10s, 5ms, 55ms);
  EXPECT_EQ(ways(), of(4ms, 29ms));
}

}  // namespace
}  // namespace tidemesh::guest
