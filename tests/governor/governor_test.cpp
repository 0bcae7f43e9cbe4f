#include "governor/governor.h"

#include <gtest/gtest.h>

#include "strained.h"

namespace tidemesh {
namespace {

struct AGovernor : testing::Test {
  AGovernor() { governor.set_scale(44, 600); }

  void pass(Duration time, Duration queue, Duration datagram_takes = 1ms) {
    for (const Instant end = now + time; now < end; now += 20ms) {
      governor.observe(now, std::vector(12, queue), datagram_takes);
      PeerHealth& stragglers = governor.peer_health();
      for (const Peer peer : {Peer{1}, Peer{2}, Peer{3}})
        stragglers.hear(now, peer, {others_lag.value_or(stragglers.own().lag), others_strain, others_tail});
    }
  }

  // To a part that asks as often as it is granted.
  int granted_in(Duration time, Duration queue, Cause cause) {
    int granted = 0;
    for (const Instant end = now + time; now < end; pass(20ms, queue)) {
      while (governor.ask(now, cause)) ++granted;
    }
    return granted;
  }

  void turn_late() {
    pass(10s, 3ms);
    pass(200ms, 100ms);
  }

  Instant now = Instant{} + 1h;
  std::optional<Duration> others_lag;  // the same as this node's, unless given
  float others_strain = 0;
  float others_tail = 0;
  Counters counters;
  Governor governor{counters};
};

TEST_F(AGovernor, CountsEachGrantUnderItsCause) {
  EXPECT_TRUE(governor.ask(now, Cause::failover));
  EXPECT_TRUE(governor.ask(now, Cause::probe));
  EXPECT_EQ(counters.failovers_granted, 1u);
  EXPECT_EQ(counters.probes_granted, 1u);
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

TEST_F(AGovernor, LetsAStrainedNodeHandOverToNeighboursWithRoomButNotFlee) {
  test::strain(governor.health(), now);
  pass(1s, 3ms);
  EXPECT_EQ(governor.peer_health().own_level(), 1);
  EXPECT_GE(granted_in(5s, 3ms, Cause::handover), 10);
  EXPECT_LE(granted_in(5s, 3ms, Cause::escape), 4);

  others_strain = governor.peer_health().own().strain;
  others_tail = governor.peer_health().own().tail;
  pass(3s, 3ms);
  EXPECT_EQ(governor.peer_health().own_level(), 0);
  EXPECT_LE(granted_in(5s, 3ms, Cause::handover), 1);
}

TEST_F(AGovernor, TakesOneThatStallsForAStragglerUnlessNearlyAllStallAsMuch) {
  const auto unfitness = [&] {
    pass(200ms, 3ms);
    governor.peer_health().hear(now, Peer{9}, {.tail = 0.2f});
    return governor.peer_health().level(Peer{9});
  };
  EXPECT_EQ(unfitness(), 1);
  others_tail = 0.2f;
  governor.peer_health().hear(now, Peer{8}, {});
  EXPECT_EQ(unfitness(), 1) << "four of six stall";
  governor.peer_health().forget(Peer{8});
  EXPECT_EQ(unfitness(), 0);
}

TEST_F(AGovernor, KnowsThatItsOwnMachineStallsThoughNoWaitStands) {
  for (int tenth = 0; tenth < 100; ++tenth) {
    for (int turn = 0; turn < 28; ++turn) governor.health().waits().on_turn(turn == 0 ? 30ms : 50us);
    governor.health().update(now, 0.02, 0);
    pass(100ms, 3ms);
  }
  EXPECT_EQ(governor.health().strain(), 0);
  EXPECT_TRUE(governor.peer_health().stalls());
  EXPECT_EQ(governor.peer_health().own_level(), 1);
}

TEST_F(AGovernor, GrantsLessOfARemedyWhileItIsInVainAndAllOfItAgainLater) {
  int granted = 0;
  for (const Instant end = now + 10s; now < end; pass(20ms, 3ms)) {
    for (; governor.ask(now, Cause::escape); ++granted) governor.was_in_vain(Cause::escape);
  }
  EXPECT_LE(granted, 20) << "of 130";
  EXPECT_EQ(granted_in(20ms, 3ms, Cause::move), 11);
  pass(60s, 3ms);
  EXPECT_GE(granted_in(20ms, 3ms, Cause::escape), 20);
}

TEST_F(AGovernor, LetsSpeechMoveHoweverLateAndWhateverPicturesHaveSpent) {
  turn_late();
  granted_in(1s, 100ms, Cause::move);
  int granted = 0;
  while (governor.ask(now, Cause::move, Track::speech)) ++granted;
  EXPECT_EQ(granted, 6);
}

TEST_F(AGovernor, BoundsMovesEvenWhileAllIsWell) {
  EXPECT_EQ(granted_in(20ms, 3ms, Cause::move), 11);
  EXPECT_NEAR(granted_in(12s, 3ms, Cause::move), 44, 1);
  EXPECT_GT(counters.moves_refused, 0u);
}

TEST_F(AGovernor, GrantsNextToNothingOptionalWhileLate) {
  turn_late();
  EXPECT_LE(granted_in(5s, 100ms, Cause::move), 2);
  EXPECT_LE(granted_in(5s, 100ms, Cause::handover), 1);
  EXPECT_EQ(granted_in(5s, 100ms, Cause::announcement), 0);
}

TEST_F(AGovernor, LetsEveryStreamFailOverAtOnceHoweverLateAndWhateverElseWasSpent) {
  turn_late();
  for (const Cause cause : {Cause::move, Cause::escape, Cause::spare_dial}) granted_in(1s, 100ms, cause);
  EXPECT_GE(granted_in(20ms, 100ms, Cause::failover), 2 * 44);
  EXPECT_GE(granted_in(20ms, 100ms, Cause::dial), 44);
}

TEST_F(AGovernor, LetsANodeWithARestlessQueueLeaveBadUpstreams) {
  pass(10s, 3ms);
  for (int swing = 0; swing < 20; ++swing) {
    pass(2s, 3ms);
    pass(200ms, 100ms);
    ASSERT_EQ(governor.lateness(), 1);
    EXPECT_GE(granted_in(1s, 100ms, Cause::escape), 1);
  }
}

TEST_F(AGovernor, HoldsNothingBackForAQueueThatOthersDoNotHave) {
  others_lag = 2ms;
  turn_late();
  pass(1s, 100ms);
  EXPECT_EQ(governor.lateness(), 1);
  EXPECT_EQ(governor.shared_lateness(), 0);
  EXPECT_EQ(governor.surcharge_on_spares(1), 1);
  EXPECT_EQ(granted_in(20ms, 100ms, Cause::escape), 22);
}

TEST_F(AGovernor, TakesANewQueueForSharedUntilOthersHaveHadTimeToReport) {
  others_lag = 2ms;
  turn_late();
  pass(400ms, 100ms);
  EXPECT_EQ(governor.shared_lateness(), 1);
  EXPECT_EQ(governor.peer_health().own_level(), 0);
}

TEST_F(AGovernor, StragglesWhileItAloneIsLateAndForUnderTenSecondsMore) {
  others_lag = 2ms;
  pass(10s, 2ms);
  pass(60s, 200ms);
  EXPECT_EQ(governor.peer_health().own_level(), 1);
  pass(3s, 2ms);
  EXPECT_EQ(governor.peer_health().own_level(), 1);
  pass(7s, 2ms);
  EXPECT_EQ(governor.peer_health().own_level(), 0);
}

TEST_F(AGovernor, FindsNoStragglerWhereAllAreLate) {
  pass(10s, 30ms);
  EXPECT_EQ(governor.peer_health().own_level(), 0);
  EXPECT_EQ(governor.peer_health().level(Peer{1}), 0);
}

TEST_F(AGovernor, BelievesAStragglerOnlyWhileItKeepsSayingSo) {
  pass(10s, 3ms);
  governor.peer_health().hear(now, Peer{9}, {20ms});
  pass(1s, 3ms);
  EXPECT_EQ(governor.peer_health().level(Peer{9}), 1);
  EXPECT_EQ(governor.peer_health().level(Peer{1}), 0);
  pass(1s, 3ms);
  EXPECT_EQ(governor.peer_health().level(Peer{9}), 0);
}

TEST_F(AGovernor, LetsALateNodeAnnounceItselfInASmallMeeting) {
  governor.set_scale(8, 10);
  turn_late();
  EXPECT_TRUE(governor.ask(now, Cause::announcement));
}

TEST_F(AGovernor, HasEveryBudgetBackSoonAfterTheQueueHasGone) {
  turn_late();
  granted_in(2s, 100ms, Cause::move);
  pass(10s, 3ms);
  EXPECT_EQ(granted_in(20ms, 3ms, Cause::move), 11);
  EXPECT_FALSE(governor.queue_explains_misses());
  EXPECT_NEAR(governor.surcharge_on_spares(1), 1, 0.01);
}

TEST_F(AGovernor, MakesSparesDearerForAShortQueueOnlyAfterALongOne) {
  pass(10s, 3ms);
  pass(5s, 9ms);
  EXPECT_EQ(governor.surcharge_on_spares(1), 1);
  pass(1s, 100ms);
  pass(12s, 9ms);
  EXPECT_GT(governor.surcharge_on_spares(1), 10);
}

TEST_F(AGovernor, LetsNoLossWeightBuySparesBackAtAFullBottleneck) {
  pass(10s, 3ms);
  EXPECT_EQ(governor.surcharge_on_spares(40), 1);
  pass(1s, 100ms);
  EXPECT_DOUBLE_EQ(governor.surcharge_on_spares(40), 40 * governor.surcharge_on_spares(1));
}

TEST_F(AGovernor, HoldsMovesButNotEscapesWhileABottleneckHasLittleRoom) {
  pass(10s, 3ms);
  pass(1s, 100ms);
  pass(12s, 6500us);
  ASSERT_EQ(governor.lateness(), 0);
  EXPECT_EQ(granted_in(20ms, 6500us, Cause::move), 1);
  EXPECT_EQ(granted_in(20ms, 6500us, Cause::escape), 22);
  const double between_bursts = governor.surcharge_on_spares(1);
  pass(20ms, 15ms);
  EXPECT_GT(governor.surcharge_on_spares(1), 5 * between_bursts);
}

TEST_F(AGovernor, LetsMissesBuySparesOnceALongDelayProvesToBeThisNodesOwn) {
  others_lag = 1ms;
  turn_late();
  EXPECT_TRUE(governor.queue_explains_misses());
  pass(1500ms, 100ms);
  EXPECT_FALSE(governor.queue_explains_misses());
}

TEST_F(AGovernor, TakesADatagramOrTwoOnAThinLineForNoQueue) {
  pass(10s, 3ms, 5ms);
  pass(10s, 10ms, 5ms);
  EXPECT_EQ(governor.lateness(), 0);
}

TEST_F(AGovernor, IsNotLateForHalfOfItsNeighboursNorForAllOfVeryFew) {
  pass(10s, 3ms);
  governor.observe(now, {3ms, 3ms, 3ms, 200ms, 200ms, 200ms}, 1ms);
  EXPECT_EQ(governor.lateness(), 0);
  governor.observe(now, {200ms, 200ms}, 1ms);
  EXPECT_EQ(governor.lateness(), 0);
}

TEST_F(AGovernor, GetsUsedToALineThatAlwaysKeepsAQueue) {
  pass(10s, 3ms);
  pass(45s, 40ms);
  EXPECT_EQ(governor.lateness(), 0);
  EXPECT_EQ(governor.shared_queue(), 40ms);
}

}  // namespace
}  // namespace tidemesh
