#include "governor/governor.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

struct AGovernor : testing::Test {
  void pass(Duration time, Duration queue) {
    for (const Instant end = now + time; now < end; now += 100ms) governor.observe(now, queue);
  }

  Instant now = Instant{} + 1h;
  Counters counters;
  Governor governor{counters};
};

TEST_F(AGovernor, CountsEachGrantUnderItsCause) {
  EXPECT_TRUE(governor.ask(now, Cause::failover));
  EXPECT_TRUE(governor.ask(now, Cause::probe));
  EXPECT_EQ(governor.ration_spares(3), 3u);
  EXPECT_EQ(counters.failovers_granted, 1u);
  EXPECT_EQ(counters.probes_granted, 1u);
  EXPECT_EQ(counters.spares_granted, 3u);
  EXPECT_EQ(counters.moves_granted, 0u);
}

TEST_F(AGovernor, SeesLatenessAtOnceAndForgetsItWithinTenSeconds) {
  pass(10s, 3ms);
  EXPECT_EQ(governor.lateness(), 0);
  pass(100ms, 200ms);
  EXPECT_EQ(governor.lateness(), 1);
  pass(2s, 200ms);
  pass(10s, 3ms);
  EXPECT_EQ(governor.lateness(), 0);
  EXPECT_LT(governor.shared_queue(), 4ms);
}

TEST_F(AGovernor, GetsUsedToALineThatAlwaysKeepsAQueue) {
  pass(10s, 3ms);
  pass(45s, 40ms);
  EXPECT_EQ(governor.lateness(), 0);
  EXPECT_EQ(governor.shared_queue(), 40ms);
}

}  // namespace
}  // namespace tidemesh
