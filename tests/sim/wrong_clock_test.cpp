#include "sim/wrong_clock.h"

#include <gtest/gtest.h>

namespace tidemesh::lab {
namespace {

TEST(WrongClock, GainsItsDriftAndNeverWakesANodeEarly) {
  for (const double ppm : {-500.0, 0.0, 37.5}) {
    const WrongClock clock({-2s, ppm});
    EXPECT_NEAR(to_ms(clock.reading(1000s) - clock.reading(0s)), 1e6 + ppm, 0.002);
    for (Duration at{}; at < 1h; at += 77'777us) {
      const Instant alarm = clock.reading(0s) + at;
      ASSERT_GE(clock.reading(clock.when(alarm)), alarm);
      ASSERT_LE(clock.reading(clock.when(alarm)), alarm + 2us);
    }
    EXPECT_GT(clock.when(kNever), 1000h);
  }
}

}  // namespace
}  // namespace tidemesh::lab
