#include "rate/held_price.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

class OneUplink : public testing::Test {
 protected:
  OneUplink() { run(10s, 300); }

  // The price that is held at the end.
  double run(Duration time, double price_kbps, bool news = false) {
    Rate held;
    for (const Instant end = now_ + time; now_ < end; now_ += 100ms) {
      held = price_.update(now_, Rate::from_kbps(price_kbps), news);
    }
    return held.kbps();
  }

  Instant now_{};
  HeldPrice price_;
};

TEST_F(OneUplink, APriceThatWandersIsHeldStill) {
  EXPECT_EQ(run(10s, 240), 300);
  EXPECT_EQ(run(10s, 380), 300);
}

TEST_F(OneUplink, ALargeChangeIsFollowedOnlyIfItLasts) {
  EXPECT_EQ(run(500ms, 130), 300);
  EXPECT_EQ(run(1s, 130), 130);
  EXPECT_EQ(run(10s, 500), 500);
}

TEST_F(OneUplink, AnyChangeIsFollowedAtOnceAfterNews) { EXPECT_EQ(run(100ms, 240, true), 240); }

TEST_F(OneUplink, ACollapseIsFollowedAtOnce) { EXPECT_EQ(run(100ms, 80), 80); }

}  // namespace
}  // namespace tidemesh
