#include "mesh/corridor.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tidemesh {
namespace {

// This is the part of promise 2 that is geometry, and holds however lopsided and changeable the delays are.
TEST(Corridor, HoldsTheTrueOffsetAndDriftIfNoDelayIsBelowHalfTheLeastRoundTrip) {
  constexpr double kFloor = 20;
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    Random random{seed};
    const double drift = random.between(-2000e-6, 2000e-6);
    const double worst_delay[] = {random.between(0, 50), random.between(0, 2)};
    const auto offset_at = [&](double at) { return 3.6e6 + drift * at; };
    Corridor corridor;
    for (double at = 0; at < 30'000; at += random.between(0, 400)) {
      const Way way = random.chance(0.5) ? Way::in : Way::out;
      const double delay = kFloor + random.between(0, worst_delay[(index(way) + seed) % 2]);
      corridor.add(way, at, delay + (way == Way::in ? offset_at(at) : -offset_at(at)));
      ASSERT_GE(corridor.round_trip(), 2 * kFloor - 1e-6) << seed;
      const OffsetRange range = corridor.range({at}, 2 * kFloor - 1e-6);
      ASSERT_TRUE(range.low <= offset_at(at) && offset_at(at) <= range.high) << seed << " at " << at;
      ASSERT_TRUE(range.least_drift <= drift && drift <= range.most_drift) << seed << " at " << at;
    }
  }
}

TEST(Corridor, FindsTheRoundTripOfTwoClocksThatDriftApart) {
  Corridor corridor;
  for (double at = 0; at < 10'000; at += 100) {
    corridor.add(Way::in, at, 20 + 1500e-6 * at);
    corridor.add(Way::out, at + 30, 20 - 1500e-6 * (at + 30));
  }
  EXPECT_NEAR(corridor.round_trip(), 40, 1e-6);
  const OffsetRange range = corridor.range({10'000}, 39.8);
  EXPECT_NEAR(range.middle(), 15, 0.01);
  EXPECT_LT(range.width(), 0.25);
}

}  // namespace
}  // namespace tidemesh
