#include "mesh/drift_watch.h"

#include <gtest/gtest.h>

#include "mesh/link_clock.h"

namespace tidemesh {
namespace {

TEST(LinkClock, CausalityHoldsTheOffsetHoweverLopsidedThePathIs) {
  LinkClock clock;
  constexpr Duration kOffset = 7s;
  const auto least_ms = [&](Instant now) {
    return to_ms(clock.offset(now).offset - clock.offset(now).way_back);
  };
  clock.add(Instant{1s}, Way::in, Instant{1s}, kOffset + 155ms, 0ms);
  clock.add(Instant{1s}, Way::out, Instant{1s}, -kOffset + 5ms, 0ms);
  EXPECT_NEAR(least_ms(Instant{1s}), to_ms(kOffset - 5ms), 0.002);
  EXPECT_EQ(clock.at_most(Instant{1s}), kOffset + 155ms);
  EXPECT_LT(least_ms(Instant{2s}), to_ms(kOffset - 7ms));
}

// The peer's clock gains 0.5%, and after 10 s a queue on its uplink hides the way in.
TEST(DriftWatch, ALinkNeverFlattersAClockThatItHasSeenRunAway) {
  LinkClock clock;
  for (Duration at = 1s; at < 40s; at += 100ms) {
    const Instant now{at};
    const Duration offset = -at / 200;
    const Duration queue = at > 10s ? 150ms : 0ms;
    clock.add(now, Way::in, now, offset + 6ms + queue, queue);
    clock.add(now, Way::out, now, -offset + 6ms, queue);
    if (at < 6s || !clock.ready()) continue;
    ASSERT_LE(clock.offset(now).offset - clock.offset(now).margin(), offset) << to_seconds(at);
  }
}

}  // namespace
}  // namespace tidemesh
