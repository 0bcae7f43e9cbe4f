#include "rate/goal.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

bool cuts(const Strain& strain) { return utilisation_goal(strain) < strain.lasting; }

TEST(Goal, ARushOfRepairsCutsNothingWhereFullRateFits) {
  EXPECT_FALSE(cuts({.lasting = 0.7, .present = 1.2, .queue = 30ms, .least_slack = 0ms}));
}

TEST(Goal, BusyRelaysKeepFullRateOnlyWhileTheWorstReceiverCanAffordTheirQueues) {
  EXPECT_FALSE(cuts({.lasting = 0.83, .present = 0.85, .queue = 1ms, .least_slack = 10ms}));
  EXPECT_FALSE(cuts({.lasting = 0.83, .present = 0.85, .queue = 7ms, .least_slack = 10ms}));
  EXPECT_FALSE(cuts({.lasting = 0.83, .present = 0.85, .queue = 14ms, .least_slack = 300ms}));
  EXPECT_TRUE(cuts({.lasting = 0.83, .present = 0.85, .queue = 14ms, .least_slack = 10ms}));
}

TEST(Goal, RatesThatWereCutStayDownUntilFullRateWouldFitWithRoomToSpare) {
  EXPECT_TRUE(cuts({.lasting = 0.68, .present = 0.7, .of_full_load = 0.8}));
  EXPECT_GT(utilisation_goal({.lasting = 0.56, .present = 0.6, .of_full_load = 0.8}), 0.56 / 0.8);
}

TEST(Goal, ThePeakWhileRoutesFormIsNoReasonForADeepCut) {
  Strain strain{.lasting = 0.8, .present = 1, .queue = 30ms};
  EXPECT_LT(utilisation_goal(strain), 0.7);
  strain.starting = true;
  EXPECT_GT(utilisation_goal(strain), 0.75);
}

TEST(Goal, ANewCameraStartsBelowItsCeilingOnlyWhereUploadIsPlainlyShort) {
  const Rate ceiling = Rate::from_kbps(400);
  EXPECT_EQ(guess_price(ceiling * 1500, 1000, ceiling), std::nullopt);
  EXPECT_LT(guess_price(ceiling * 1200, 1000, ceiling).value(), ceiling * 0.7);
}

}  // namespace
}  // namespace tidemesh
