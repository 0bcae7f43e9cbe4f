#include "daemon/api/api_clock.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

TEST(ApiClock, ATimeGoesThereAndBackUnchangedWhileNothingIsSlewed) {
  ApiClock clock;
  clock.read(Instant{10s}, 3s);
  const Instant host = clock.to_host(Instant{12s});
  EXPECT_EQ(host, Instant{9s});
  clock.read(Instant{11s}, 3s + 2us);
  EXPECT_EQ(clock.to_api(host), Instant{12s});
}

TEST(ApiClock, ASlewNeitherMakesAFrameYoungerNorGivesItLonger) {
  for (const double slew : {-0.08, -0.005, 0.005, 0.08}) {
    const auto api_at = [&](Duration host) { return Instant{host + from_ms(to_ms(host) * slew)}; };
    ApiClock clock;
    for (Duration now = 9s; now <= 10s; now += 10ms) clock.read(Instant{now}, api_at(now) - Instant{now});
    EXPECT_LE(clock.to_host(api_at(10s - 100ms)), Instant{10s - 100ms + 200us});
    EXPECT_GE(clock.to_host(api_at(10s - 100ms)), Instant{10s - 109ms});
    EXPECT_LE(clock.to_api(Instant{10s + 100ms}), api_at(10s + 100ms) + 200us);
    EXPECT_GE(clock.to_api(Instant{10s + 100ms}), api_at(10s + 100ms) - 9ms);
  }
}

}  // namespace
}  // namespace tidemesh
