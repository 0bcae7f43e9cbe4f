#include "mesh/busy_period.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tidemesh {
namespace {

// Datagrams of any size that keep a link `share` busy, for a second.
void receive(BusyPeriod& busy, Instant& now, double link_kbps, double share) {
  Random random{1};
  for (const Instant end = now + 1s; now < end;) {
    const size_t bytes = 50 + random.below(1300);
    const Duration on_the_link = Rate::from_kbps(link_kbps).time_for(static_cast<double>(bytes) + 28);
    now += on_the_link + (random.chance(share) ? 0ms : 5ms);
    busy.add(now, bytes);
  }
}

TEST(BusyPeriod, IsShortWhileTheDownlinkHasTimeToSpare) {
  BusyPeriod busy;
  Instant now{1h};
  receive(busy, now, 50'000, 0.5);
  EXPECT_LT(busy.length(now), 3ms);
}

TEST(BusyPeriod, ShowsADownlinkThatHasShrunkAndFilledUntilItDrains) {
  BusyPeriod busy;
  Instant now{1h};
  receive(busy, now, 50'000, 0.5);
  receive(busy, now, 2'000, 1);
  EXPECT_GT(busy.length(now), 750ms);
  EXPECT_EQ(busy.length(now + 100ms), 0ms);
}

}  // namespace
}  // namespace tidemesh
