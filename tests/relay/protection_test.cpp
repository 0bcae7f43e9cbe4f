#include "relay/protection.h"

#include <gtest/gtest.h>

#include "relay/parity_budget.h"

namespace tidemesh {
namespace {

size_t spares(Duration age, uint16_t dependents, float loss = 0.02f, double weight = 1,
              Duration guarded_within = {}) {
  const Subscriber subscriber{.terms = {.dependents = dependents,
                                        .first_ask = 70ms,
                                        .last_ask = 112ms,
                                        .guarded_within = guarded_within},
                              .hop = 11ms,
                              .loss = loss};
  const Protection::Frame frame{2, 850, true, false, 0, Track::video, age + 20ms, 2 * loss};
  return Protection{Tuning{}, 150ms}.spares(frame, subscriber, weight);
}

TEST(Protection, AViewerWithTimeToAskGetsNoParity) { EXPECT_EQ(spares(30ms, 1), 0u); }
TEST(Protection, AViewerWithNoTimeToAskGetsSome) { EXPECT_GE(spares(110ms, 1), 1u); }
TEST(Protection, AGatewayGetsSomeEvenWithTimeToAsk) { EXPECT_GE(spares(0ms, 50), 1u); }
TEST(Protection, ALosslessPathGetsNone) { EXPECT_EQ(spares(110ms, 50, 0), 0u); }
TEST(Protection, MoreLossBringsMore) { EXPECT_GT(spares(110ms, 1, 0.1f), spares(110ms, 1)); }
TEST(Protection, FullUplinksBringLess) {
  ParityBudget budget{{.from = 0.5, .to = 0.9, .ample = 1, .least = 0.05}};
  for (int reviews = 0; reviews < 10; ++reviews) {
    budget.spend(2, false);
    budget.spend(spares(110ms, 1, 0.1f, budget.weight()), true);
    budget.review(1);
  }
  EXPECT_LT(spares(110ms, 1, 0.1f, budget.weight()), spares(110ms, 1, 0.1f));
}

TEST(Protection, AFewInTroubleGetAllTheyNeedHoweverFullTheUplinks) {
  ParityBudget budget{{.from = 0.5, .to = 0.9, .ample = 1, .least = 0.05}};
  for (int reviews = 0; reviews < 10; ++reviews) {
    budget.spend(2 * 50, false);
    budget.spend(spares(110ms, 1, 0.1f, budget.weight()), true);
    budget.review(1);
  }
  EXPECT_EQ(budget.weight(), 1);
}

TEST(Protection, AWardGetsNoneWhileItsGuardiansHaveTime) {
  EXPECT_EQ(spares(100ms, 1, 0.02f, 1, 15ms), 0u);
  EXPECT_GE(spares(115ms, 1, 0.02f, 1, 15ms), 1u);
}

}  // namespace
}  // namespace tidemesh
