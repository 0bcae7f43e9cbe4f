#include "mesh/causal_bounds.h"

#include <gtest/gtest.h>

#include "mesh/link_clock.h"

namespace tidemesh {
namespace {

TEST(CausalBounds, HoldTheOffsetHoweverLopsidedThePathIs) {
  CausalBounds bounds;
  constexpr Duration kOffset = 7s;
  bounds.add(Way::in, Instant{1s}, kOffset + 155ms, {});
  bounds.add(Way::out, Instant{1s}, -kOffset + 5ms, {});
  EXPECT_EQ(bounds.least(Instant{1s}), kOffset - 5ms);
  EXPECT_EQ(bounds.most(Instant{1s}), kOffset + 155ms);
  EXPECT_LT(bounds.least(Instant{2s}), kOffset - 7ms);
}

// The peer's clock gains 0.5%, and after 10 s a queue on its uplink hides the way in.
TEST(CausalBounds, ALinkNeverFlattersAClockThatItHasSeenRunAway) {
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
