#include "route/failure_detector.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tidemesh {
namespace {

using Duty = FailureDetector::Duty;

class Failures : public testing::Test {
 protected:
  bool failed(Duty duty = Duty::relay) const {
    return health.has(peer, duty == Duty::relay ? PeerMark::failed_to_relay : PeerMark::failed_to_deliver);
  }
  int misses_until_failed(double chance) {
    int misses = 0;
    for (; !failed() && misses < 1000; ++misses) detector.on_missed(now, peer, Duty::relay, chance);
    return misses;
  }
  Duration wait_until_tried_again() {
    const Instant from = now;
    while (failed()) health.expire(now += 10ms);
    return now - from;
  }
  Duration allowance_after(int false_verdicts) {
    for (int verdicts = 0; verdicts < false_verdicts; ++verdicts) detector.on_false_verdict(now);
    return detector.allowance(now);
  }

  Instant now{1h};
  Peer peer{3};
  PeerHealth health;
  FailureDetector detector{health, 150ms};
};

TEST_F(Failures, TheRarerAMissOughtToBeTheFewerItTakes) {
  EXPECT_LE(misses_until_failed(0.06), 3);
  detector.forget(peer);
  health.forget(peer);
  EXPECT_GE(misses_until_failed(0.5), 10);
  EXPECT_FALSE(failed(Duty::deliver));

  EXPECT_EQ(FailureDetector::probes_to_fail(0, 0), 2);
  EXPECT_EQ(FailureDetector::probes_to_fail(0.04, 0), 3);
  EXPECT_GE(FailureDetector::probes_to_fail(0.04, 0.67), 8);
  EXPECT_LE(FailureDetector::probes_to_fail(1, 1), 20);
}

TEST_F(Failures, APeerThatLosesWhatItShouldIsHardlyEverGivenUp) {
  Random random{1};
  int verdicts = 0;
  for (int symbol = 0; symbol < 100'000; ++symbol) {
    if (random.chance(0.5)) {
      detector.on_missed(now, peer, Duty::relay, 0.5);
    } else {
      detector.on_arrived(peer, Duty::relay, 0.5);
    }
    verdicts += wait_until_tried_again() > 0ms;
  }
  EXPECT_LT(verdicts, 25);
}

TEST_F(Failures, OneThatKeepsFailingIsTriedLessOftenAndGivenUpSooner) {
  const int first = misses_until_failed(0.5);
  const Duration rest = wait_until_tried_again();
  EXPECT_LE(misses_until_failed(0.5), first / 2);
  EXPECT_EQ(wait_until_tried_again(), 2 * rest);

  for (int symbol = 0; symbol < 3; ++symbol) detector.on_arrived(peer, Duty::relay, 0.5);
  EXPECT_EQ(misses_until_failed(0.5), first);
  EXPECT_EQ(wait_until_tried_again(), rest);
}

TEST_F(Failures, NoOneMembersWordIsEnough) {
  for (int lie = 0; lie < 1000; ++lie) detector.on_missed(now, peer, Duty::relay, 0.25, Peer{7});
  EXPECT_FALSE(failed());
}

TEST_F(Failures, ANodeThatWasNeverWrongWaitsNoLonger) { EXPECT_EQ(allowance_after(0), 0ms); }

TEST_F(Failures, OneMistakeHardlySlowsTheNextFailover) { EXPECT_LE(allowance_after(1), 5ms); }

TEST_F(Failures, AStormOfMistakesSlowsVerdictsButLeavesThemWithinTheGrace) {
  EXPECT_GE(allowance_after(10), 400ms);
  EXPECT_LE(allowance_after(1000), 500ms);
}

TEST_F(Failures, TheAllowancePassesWhenTheStormDoes) {
  allowance_after(1000);
  EXPECT_LT(detector.allowance(now + 30s), 5ms);
}

}  // namespace
}  // namespace tidemesh
