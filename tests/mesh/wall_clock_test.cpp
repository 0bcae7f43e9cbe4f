#include "mesh/wall_clock.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

// Reads it for ten seconds, in which its lead grows by `ppm`.
WallClock after_a_slew(int ppm) {
  WallClock clock;
  for (int ms = 0; ms <= 10'000; ms += 10) clock.read(Instant{1h} + ms * 1ms, 5s + 1us * ms * ppm / 1000);
  return clock;
}

TEST(WallClock, KeepsItsReadingFromBeforeASlew) {
  for (const int ppm : {-80'000, -3'000, 3'000, 80'000}) EXPECT_EQ(after_a_slew(ppm).former(), 5s) << ppm;
}

TEST(WallClock, FollowsADaemonThatOnlyMakesUpForTheCrystal) {
  for (const int ppm : {-1000, 50, 1000}) EXPECT_FALSE(after_a_slew(ppm).former()) << ppm;
}

TEST(WallClock, ForgetsAStepThatIsUndone) {
  WallClock clock;
  clock.read(Instant{1h}, 5s);
  clock.read(Instant{1h + 1s}, 8s);
  EXPECT_EQ(clock.former(), 5s);
  clock.read(Instant{1h + 2s}, 5s);
  clock.read(Instant{1h + 3s}, 5s);
  EXPECT_FALSE(clock.former());
}

}  // namespace
}  // namespace tidemesh
