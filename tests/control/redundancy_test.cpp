#include "control/redundancy.h"

#include <gtest/gtest.h>

#include "control/price.h"
#include "receive/loss_weight.h"

namespace tidemesh {
namespace {

constexpr Redundancy kRedundancy{144ms};

// A subscriber 11 ms from its upstream, which is sent a frame of two symbols through relays.
struct Viewer {
  Duration due = 50ms;
  double loss = 0.02;
  double weight = 1;  // of all its dependents
  double price = symbol_price(0.6, 1);
  Duration mixes_within{};

  Recourse recourse() const {
    return {.due = due,
            .first_ask = 70ms,
            .last_ask = 112ms,
            .round_trip = 22ms,
            .loss = loss,
            .mixes_within = mixes_within};
  }
  size_t spares() const {
    return repair_symbols({.symbols = 2, .paths = 2, .loss = 2 * loss},
                          kRedundancy.harm_of_shortfall(recourse()) * weight / price);
  }
  double patience() const { return kRedundancy.deviations_to_wait(recourse(), 4ms, weight / price); }
};

TEST(Redundancy, AViewerWithTimeToAskGetsNoParity) { EXPECT_EQ(Viewer{}.spares(), 0u); }
TEST(Redundancy, AViewerWithNoTimeToAskGetsSome) { EXPECT_GE(Viewer{.due = 130ms}.spares(), 1u); }
TEST(Redundancy, AFrameThatIsLateAnywayGetsNone) { EXPECT_EQ(Viewer{.due = 150ms}.spares(), 0u); }
TEST(Redundancy, AGatewayGetsSomeEvenWithTimeToAsk) {
  EXPECT_GE((Viewer{.due = 20ms, .weight = 50}.spares()), 1u);
}
TEST(Redundancy, ALosslessPathGetsNone) {
  EXPECT_EQ((Viewer{.due = 130ms, .loss = 0, .weight = 50}.spares()), 0u);
}
TEST(Redundancy, MoreLossBringsMore) {
  EXPECT_GT((Viewer{.due = 130ms, .loss = 0.1}.spares()), Viewer{.due = 130ms}.spares());
}

TEST(Redundancy, ParityGivesWayBeforeRatesDo) {
  EXPECT_EQ((Viewer{.due = 130ms, .price = symbol_price(load_goal(), 1)}.spares()), 0u);
}

TEST(Redundancy, AFewInTroubleGetWhatTheyNeedOnAFullUplink) {
  const Viewer few{.due = 130ms, .loss = 0.1, .weight = LossWeight::kMost, .price = symbol_price(1, 1)};
  EXPECT_GE(few.spares(), (Viewer{.due = 130ms, .loss = 0.1}.spares()));
}

TEST(Redundancy, WhenAllAreInTroubleOnAFullUplinkNobodyGetsMore) {
  const double weight = LossWeight::kMost;
  EXPECT_EQ((Viewer{.due = 130ms, .weight = weight, .price = symbol_price(1, weight)}.spares()), 0u);
}

TEST(Redundancy, MixesTakeThePlaceOfParityWhileTheyHaveTime) {
  EXPECT_EQ((Viewer{.due = 114ms, .mixes_within = 12ms}.spares()), 0u);
  EXPECT_GE((Viewer{.due = 135ms, .mixes_within = 12ms}.spares()), 1u);
}

TEST(Redundancy, RequestsComeSoonerForManyDependentsAndLaterOnADearUplink) {
  EXPECT_LT(Viewer{.weight = 50}.patience(), Viewer{}.patience());
  EXPECT_GT(Viewer{.price = symbol_price(1, 1)}.patience(), Viewer{}.patience());
}

TEST(RepairSymbols, NoneAreSentAgainstAHarmSmallerThanTheirCost) {
  EXPECT_EQ(repair_symbols({.symbols = 2, .loss = 0.02}, 20), 0u);
  EXPECT_EQ(repair_symbols({.symbols = 2, .loss = 0.02, .persistence = 0.67}, 20), 0u);
}

TEST(RepairSymbols, LossesInRunsNeedMoreThanAsManyLoneOnes) {
  EXPECT_GT(repair_symbols({.symbols = 2, .loss = 0.03, .persistence = 0.67}, 1000),
            repair_symbols({.symbols = 2, .loss = 0.03}, 1000) + 2);
}

TEST(RepairSymbols, SeparatePathsMakeRunsAsHarmlessAsLoneLosses) {
  EXPECT_EQ(repair_symbols({.symbols = 2, .paths = 2, .loss = 0.03, .persistence = 0.67, .second_path = true},
                           1000),
            repair_symbols({.symbols = 2, .loss = 0.03}, 1000));
}

TEST(RepairSymbols, ARunThatNeverEndsIsNotWorthAny) {
  EXPECT_EQ(repair_symbols({.symbols = 2, .loss = 0.03, .persistence = 1}, 1e9), 0u);
}

TEST(RepairSymbols, NoHarmBuysAFrameMoreThanTen) {
  EXPECT_LE(repair_symbols({.symbols = 2, .loss = 0.35}, 1e30), 10u);
  EXPECT_LE(repair_symbols({.symbols = 2, .loss = 0.35, .persistence = 0.9}, 1e30), 10u);
}

struct APair : testing::Test {
  APair() { play(10s); }
  // Misses `run` frames in a row in every second.
  void play(Duration time, int run = 0) {
    for (int frame = 0; frame < 30 * (time / 1s); ++frame) weight.add(frame % 30 < run);
  }
  LossWeight weight;
};

TEST_F(APair, WeighsMoreWhileItKeepsMissingAFew) {
  play(3s, 1);
  EXPECT_GT(weight.value(), 10);
}

TEST_F(APair, WeighsNoMoreForAnOutage) {
  play(3s, 20);
  EXPECT_EQ(weight.value(), 1);
}

TEST_F(APair, WeighsNoMoreForAnOutagesStragglers) {
  for (int frame = 0; frame < 60; ++frame) weight.add(frame % 30 >= 10);
  for (int frame = 0; frame < 24; ++frame) weight.add(frame == 12);
  EXPECT_EQ(weight.value(), 1);
}

TEST_F(APair, WeighsNoMoreForWhatItMissedBeforeRatesWereCut) {
  play(10s, 3);
  weight.forget_misses();
  play(1s);
  EXPECT_EQ(weight.value(), 1);
}

TEST(AViewerOfFortyCameras, WeighsMoreWithinASecondOfMissingTwoInAHundredButNotForAFewByChance) {
  LossWeight weight = LossWeight::of_viewer();
  for (int frame = 0; frame < 10 * 1200; ++frame) weight.add(frame % 300 == 0);
  EXPECT_EQ(weight.value(), 1);
  for (int frame = 0; frame < 1200; ++frame) weight.add(frame % 50 == 0);
  EXPECT_GT(weight.value(), 20);
}

TEST_F(APair, GoesBackToOneOnceAllIsWell) {
  play(3s, 1);
  play(60s);
  EXPECT_LT(weight.value(), 1.02);
}

}  // namespace
}  // namespace tidemesh
