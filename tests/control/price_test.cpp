#include "control/price.h"

#include <gtest/gtest.h>

#include "control/fair_rate.h"
#include "control/path_cost.h"

namespace tidemesh {
namespace {

constexpr Duration kDeadline = 150ms;
constexpr Rate kbps(double rate) { return Rate::from_kbps(rate); }

TEST(Price, RisesWithLoadAndGivesItBack) {
  for (double load = 0.1; load < 3; load += 0.05) {
    EXPECT_GT(price_at(load + 0.01), price_at(load));
    EXPECT_NEAR(load_at(price_at(load)), load, 1e-9);
  }
}

TEST(Price, AQueueOrAThinUplinkCountsAsLoad) {
  const double roomy = load_of(kbps(50'000), kbps(100'000), 0ms, kDeadline);
  EXPECT_GT(load_of(kbps(50'000), kbps(100'000), 10ms, kDeadline), roomy + 0.05);
  EXPECT_GT(load_of(kbps(2'500), kbps(5'000), 0ms, kDeadline), roomy + 0.05);
}

PathTerms at_home(double load, Duration arrival = 50ms) { return {arrival, 15ms, price_at(load)}; }
PathTerms next_door(double load, Duration arrival = 50ms) { return {arrival + 15ms, 40ms, price_at(load)}; }

TEST(PathCost, NobodyLeavesARegionThatHasRoom) {
  EXPECT_EQ(chance_of_moving(at_home(0.65), next_door(0.1), kDeadline), 0);
}

TEST(PathCost, ViewersLeaveAFullRegionAFewAtATimeAndFasterTheFullerItIs) {
  const double full = chance_of_moving(at_home(load_goal()), next_door(0.5), kDeadline);
  EXPECT_GT(full, 0);
  EXPECT_LT(full, 0.2);
  EXPECT_GT(chance_of_moving(at_home(1.5), next_door(0.5), kDeadline), 2 * full);
}

TEST(PathCost, ThoseWithNoTimeToSpareStayWhileOthersGo) {
  EXPECT_EQ(chance_of_moving(at_home(load_goal(), 120ms), next_door(0.5, 120ms), kDeadline), 0);
}

TEST(PathCost, AGatewayThatStallsIsLeftForASteadyOneNextDoor) {
  PathTerms stalling = at_home(0.5);
  EXPECT_EQ(chance_of_moving(stalling, next_door(0.5), kDeadline), 0);
  stalling.stalls = 0.05;
  EXPECT_GT(chance_of_moving(stalling, next_door(0.5), kDeadline), 0.1);
}

TEST(PathCost, NoMoveIsWorthUndoing) {
  for (double here = 0.3; here < 1.5; here += 0.03) {
    for (double there = 0.3; there < 1.5; there += 0.03) {
      EXPECT_FALSE(gain_of(at_home(here), next_door(there), kDeadline) > 0 &&
                   gain_of(next_door(there), at_home(here), kDeadline) > 0);
    }
  }
}

TEST(PathCost, APathOnWhichFramesAreLateIsLeftAtOnce) {
  EXPECT_GE(chance_of_moving(at_home(0.3, 160ms), next_door(0.7), kDeadline), 1);
}

TEST(PooledLoad, OneFalseReportMovesItLittle) {
  std::vector<UplinkReport> reports(30, {kbps(25'000), 0.55, kbps(400)});
  reports.push_back({kbps(100'000'000), 64, kbps(1)});
  EXPECT_GT(fair_rate(kbps(400), pooled(reports)), kbps(400));
}

TEST(StartingRate, IsTheCeilingWithOneAndAHalfTimesTheUpload) {
  const RateRange range{kbps(100), kbps(400)};
  EXPECT_EQ(starting_rate(range.max * 1500, 1000, range).kbps(), 400);
}

TEST(StartingRate, IsBelowTheCeilingOnlyWhereUploadIsPlainlyShort) {
  const RateRange range{kbps(100), kbps(400)};
  EXPECT_EQ(starting_rate(range.max * 1550, 1000, range), range.max);
  EXPECT_LT(starting_rate(range.max * 1200, 1000, range), range.max * 0.7);
}

}  // namespace
}  // namespace tidemesh
