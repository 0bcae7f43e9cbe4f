#include "route/patience.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

constexpr Instant kStart{1h};

Patience after_false_verdicts(int count) {
  Patience patience;
  for (int verdicts = 0; verdicts < count; ++verdicts) patience.on_false_verdict(kStart);
  return patience;
}

TEST(Patience, ANodeThatWasNeverWrongWaitsNoLonger) { EXPECT_EQ(Patience{}.at(kStart), 0ms); }

TEST(Patience, OneMistakeHardlySlowsTheNextFailover) { EXPECT_LE(after_false_verdicts(1).at(kStart), 5ms); }

TEST(Patience, AStormOfMistakesSlowsVerdictsButLeavesThemWithinTheGrace) {
  EXPECT_GE(after_false_verdicts(10).at(kStart), 400ms);
  EXPECT_LE(after_false_verdicts(1000).at(kStart), 500ms);
}

TEST(Patience, ItPassesWhenTheStormDoes) { EXPECT_LT(after_false_verdicts(1000).at(kStart + 30s), 5ms); }

}  // namespace
}  // namespace tidemesh
