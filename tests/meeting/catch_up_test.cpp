#include "meeting/catch_up.h"

#include <gtest/gtest.h>

#include "meeting/outbox.h"
#include "meeting/rig.h"

namespace tidemesh::meeting {
namespace {

constexpr Instant kStart{100s};
constexpr CatchUp::Answer kClaim{.caught_up = true, .has_more = true};
constexpr CatchUp::Answer kAgrees{.in_step = true, .caught_up = true};

TEST(CatchUp, OneMembersWordIsNotEnoughUnlessItChairs) {
  CatchUp node{false, kStart};
  node.note(kStart + 10ms, Peer{1}, kAgrees);
  node.note(kStart + 900ms, Peer{1}, kAgrees);
  node.note(kStart + 900ms, Peer{2}, {.in_step = true});
  EXPECT_FALSE(node.done());
  node.note(kStart + 950ms, Peer{3}, kAgrees);
  EXPECT_TRUE(node.done());

  CatchUp other{false, kStart};
  other.note(kStart + 10ms, Peer{1}, {.in_step = true, .caught_up = true, .chair = true});
  EXPECT_TRUE(other.done());
}

TEST(CatchUp, NeedNotHearAgainFromOneWhoseOrdersHaveAllCome) {
  CatchUp node{false, kStart};
  node.note(kStart, Peer{1}, {.caught_up = true, .chair = true, .has_more = true});
  node.note(kStart + 100ms, Peer{2}, kAgrees);
  node.note_claim_met(kStart + 100ms, Peer{1});
  EXPECT_FALSE(node.done());
  node.note(kStart + 200ms, Peer{3}, kAgrees);
  EXPECT_TRUE(node.done());
}

TEST(CatchUp, IsNotEndedByASummaryThatStillWaitedWhenItsSenderHeardOfARemoval) {
  const Log log = founded_log();
  Counters counters;
  Mesh mesh{{}, counters, kStart};
  Outbox outbox{log, mesh, counters, kStart};
  outbox.send(Peer{1}, Summary{}, Outbox::Priority::order);
  ASSERT_TRUE(outbox.is_talking());
  outbox.push_order(Peer{2}, entry_by(kAda.id(), 1, Removal{kBo.id()}), true);
  EXPECT_FALSE(outbox.is_talking());
}

TEST(CatchUp, NodesThatAllStartTogetherBelieveEachOtherOnceNobodyKnowsMore) {
  CatchUp node{false, kStart};
  node.note(kStart + 1s, Peer{2}, {});
  node.note(kStart + 3s, Peer{1}, {.in_step = true});
  EXPECT_FALSE(node.done());
  node.note(kStart + 3s, Peer{2}, {.in_step = true});
  EXPECT_TRUE(node.done());
}

TEST(CatchUp, NoTimerEndsTheWaitForOneMembersOrders) {
  CatchUp node{false, kStart};
  node.note(kStart, Peer{1}, kClaim);
  node.note(kStart + 1h, Peer{2}, kAgrees);
  EXPECT_FALSE(node.done());
  node.follow_links(kStart + 2h, {});
  EXPECT_FALSE(node.is_alone(kStart + 2h));
}

TEST(CatchUp, OnlyAChairGainsaysAChair) {
  CatchUp node{false, kStart};
  node.note(kStart, Peer{1}, {.caught_up = true, .chair = true, .has_more = true});
  node.note(kStart, Peer{2}, kAgrees);
  node.note(kStart + 1h, Peer{3}, kAgrees);
  EXPECT_FALSE(node.done());
  node.note(kStart + 1h, Peer{4}, {.in_step = true, .caught_up = true, .chair = true});
  EXPECT_TRUE(node.done());
}

TEST(CatchUp, AClaimToMoreBadgesHoldsItUpOnlyWhileTheyCome) {
  CatchUp node = CatchUp::for_badges(false, kStart, 6);
  node.note(kStart, Peer{1}, kClaim);
  node.note_progress(kStart + 20s);
  node.note(kStart + 49s, Peer{1}, kClaim);
  EXPECT_FALSE(node.done());
  node.note(kStart + 51s, Peer{1}, kClaim);
  EXPECT_TRUE(node.done());
}

TEST(CatchUp, SoDoesOneThatDiffersWithoutClaimingMore) {
  CatchUp node{false, kStart};
  node.note(kStart, Peer{1}, {});
  node.note_progress(kStart + 20s);
  node.note(kStart + 49s, Peer{1}, {});
  EXPECT_FALSE(node.done());
  node.note(kStart + 51s, Peer{1}, {});
  EXPECT_TRUE(node.done());
}

TEST(CatchUp, ALiarDoesNotUseUpThePatienceThatAChairIsOwed) {
  CatchUp node{false, kStart};
  node.note(kStart, Peer{1}, kClaim);
  node.note(kStart + 29s, Peer{2}, {.caught_up = true, .chair = true});
  node.note(kStart + 30s, Peer{3}, {.in_step = true, .caught_up = true, .chair = true});
  node.note(kStart + 58s, Peer{1}, kClaim);
  EXPECT_FALSE(node.done());
  node.note(kStart + 60s, Peer{1}, kClaim);
  EXPECT_TRUE(node.done());
}

TEST(CatchUp, NamesWhoseClaimItHasGivenUp) {
  CatchUp node{false, kStart};
  node.note(kStart, Peer{1}, kClaim);
  node.note(kStart, Peer{2}, kAgrees);
  node.note(kStart + 1h, Peer{3}, kAgrees);
  EXPECT_TRUE(node.done());
  EXPECT_THAT(node.claimants(), testing::ElementsAre(Peer{1}));
}

TEST(CatchUp, TwoWhoAgreeDoNotEndTheWaitWhileAThirdShowsNewOrders) {
  CatchUp node{false, kStart};
  node.note(kStart, Peer{1}, kClaim);
  node.note(kStart, Peer{2}, kAgrees);
  for (Instant now = kStart; now < kStart + 60s; now += 1s) {
    node.note(now, Peer{3}, kAgrees);
    ASSERT_FALSE(node.done());
    node.note_progress(now);
  }
  node.note(kStart + 62s, Peer{1}, kClaim);
  EXPECT_TRUE(node.done());
}

TEST(CatchUp, NoTimerEndsTheWaitWhileTwoWhoAreVouchedForHaveMore) {
  CatchUp node{false, kStart};
  node.note(kStart, Peer{1}, {.caught_up = true, .chair = true});
  node.note(kStart, Peer{2}, {.caught_up = true, .vouched = true});
  node.note(kStart + 1h, Peer{3}, {.in_step = true});
  EXPECT_FALSE(node.done());
}

TEST(CatchUp, NorWhileItHasNothingAndAnybodyHasMore) {
  CatchUp node{false, kStart};
  node.set_blank(true);
  node.note(kStart, Peer{1}, kClaim);
  node.note(kStart + 1h, Peer{2}, {.in_step = true});
  EXPECT_FALSE(node.done());
}

// The other may have been removed, and only say that it has nothing.
TEST(CatchUp, OneWhoHasNothingWaitsHalfAMinuteForMoreThanAnotherWhoHasNothing) {
  CatchUp node{false, kStart};
  node.set_blank(true);
  node.note(kStart, Peer{1}, {.in_step = true});
  node.note(kStart + 29s, Peer{1}, {.in_step = true});
  EXPECT_FALSE(node.done());
  node.note(kStart + 30s, Peer{1}, {.in_step = true});
  EXPECT_TRUE(node.done());
}

TEST(CatchUp, MadeUpMembersCannotHoldItUpAgainstWitnesses) {
  CatchUp node{false, kStart};
  for (uint16_t liar = 0; liar < 32; ++liar) node.note(kStart + liar * 1s, Peer{liar}, kClaim);
  EXPECT_FALSE(node.done());
  for (const Peer witness : {Peer{40}, Peer{41}}) node.note(kStart + 31s, witness, kAgrees);
  EXPECT_TRUE(node.done());
}

TEST(CatchUp, NewcomersDoNotBelieveEachOtherWhileTheirDoorIsAheadSilentOrOutOfReach) {
  const std::array both{Peer{1}, Peer{2}};
  CatchUp node{false, kStart};
  node.follow_links(kStart, both);
  node.note(kStart + 5s, Peer{2}, {.in_step = true});
  EXPECT_FALSE(node.done());
  node.note(kStart + 6s, Peer{1}, kClaim);
  node.follow_links(kStart + 10s, std::span{both}.last(1));
  EXPECT_FALSE(node.done());
  node.follow_links(kStart + 11s, {});
  EXPECT_FALSE(node.is_alone(kStart + 11s));

  CatchUp further{false, kStart};
  further.note(kStart + 5s, Peer{3}, {.in_step = true, .is_behind = true});
  EXPECT_FALSE(further.done());
}

}  // namespace
}  // namespace tidemesh::meeting
