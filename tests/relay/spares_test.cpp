#include "relay/spares.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

TEST(Spares, NoneAreSentAgainstAHarmSmallerThanTheirCost) {
  EXPECT_EQ(cheapest_spares(2, 0.02, 20), 0u);
  EXPECT_EQ(spares_against_runs(2, 0.02, 0.67, 20), 0u);
}

TEST(Spares, LossesInRunsNeedMoreThanAsManyLoneOnes) {
  EXPECT_GT(spares_against_runs(2, 0.03, 0.67, 1000), cheapest_spares(2, 0.03, 1000) + 2);
}

TEST(Spares, ARunThatNeverEndsIsNotWorthAny) { EXPECT_EQ(spares_against_runs(2, 0.03, 1, 1e9), 0u); }

TEST(Spares, NoHarmBuysMoreThanTen) {
  EXPECT_LE(cheapest_spares(2, 0.35, 1e30), 10u);
  EXPECT_LE(spares_against_runs(2, 0.35, 0.9, 1e30), 10u);
}

}  // namespace
}  // namespace tidemesh
