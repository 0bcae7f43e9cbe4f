#include "daemon/own_work.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

const Instant kStart{1h};

TEST(OwnWork, IsNoWaitForACoreButWhatFollowsItIs) {
  OwnWork work;
  EXPECT_EQ(work.wait_in(kStart, 3ms), 3ms);
  work.end_turn(kStart + 9ms);
  EXPECT_EQ(work.wait_in(kStart + 10ms, 7500us), 1ms);
}

TEST(OwnWork, ThatNeverEndsInTimeIsAShortage) {
  OwnWork work;
  work.wait_in(kStart, 0ms);
  for (Duration since = 10ms; since <= 100ms; since += 10ms) {
    work.end_turn(kStart + since);
    EXPECT_EQ(work.wait_in(kStart + since, 8ms), since <= 50ms ? 0ms : 8ms);
  }
}

}  // namespace
}  // namespace tidemesh
