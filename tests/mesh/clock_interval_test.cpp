#include "mesh/clock_interval.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

constexpr ClockInterval kHop{1s, 1ms, 2ms, 3ms, 20ms};

TEST(ClockInterval, LosesHalfAPerCentOfItsAge) {
  EXPECT_EQ(kHop.aged(2s).lowest(), kHop.lowest() - 10ms);
  EXPECT_EQ(kHop.aged(2s).way_back, kHop.way_back + 10ms);
}

TEST(ClockInterval, FromAClockToItselfNeverAges) {
  EXPECT_EQ(ClockInterval{.fall_rate = {}}.aged(1h).margin(), 0ms);
}

TEST(ClockInterval, AddsUpAlongAPathButForTheOneClockThatMayRunAway) {
  const ClockInterval path = kHop + kHop;
  EXPECT_EQ(path.offset, 2s);
  EXPECT_EQ(path.margin(), 2 * (1ms + 3ms) + 2ms);
  EXPECT_EQ(path.way_back, 40ms);
}

}  // namespace
}  // namespace tidemesh
