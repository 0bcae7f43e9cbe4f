#include "rate/camera_rate.h"

#include <gmock/gmock.h>

namespace tidemesh {
namespace {

using testing::ElementsAre;

constexpr Rate kbps(double rate) { return Rate::from_kbps(rate); }

class Camera : public testing::Test {
 protected:
  // The targets that the application is told meanwhile.
  std::vector<double> run(Duration time, std::optional<Rate> price, Rate spare = kbps(5000)) {
    std::vector<double> told;
    for (const Instant end = now_ + time; now_ < end; now_ += 100ms) {
      camera_.update(now_, price, news_, spare);
      if (const std::optional<Rate> target = camera_.poll_target()) told.push_back(target->kbps());
    }
    return told;
  }

  Instant now_{};
  bool news_ = true;
  CameraRate camera_{{kbps(100), kbps(400)}, now_};
};

TEST_F(Camera, StartsAtItsCeilingAndIsToldSoOnce) { EXPECT_THAT(run(10s, std::nullopt), ElementsAre(400)); }

TEST_F(Camera, NoPriceTakesItBelowItsFloor) { EXPECT_EQ(run(5s, kbps(10)).back(), 100); }

TEST_F(Camera, FollowsALargeFallWithinAThirdOfASecond) {
  run(5s, kbps(800));
  EXPECT_NEAR(run(300ms, kbps(250)).back(), 250, 1);
}

TEST_F(Camera, ReturnsToItsCeilingAsSoonAsThePriceAllows) {
  run(10s, kbps(350));
  EXPECT_EQ(run(2s, kbps(420)).back(), 400);
}

TEST_F(Camera, AtRestIgnoresAPriceThatWandersOrLeapsForAMoment) {
  run(2s, kbps(250));
  news_ = false;
  run(5s, kbps(250));
  for (const double price : {215, 310, 225, 300}) EXPECT_THAT(run(10s, kbps(price)), ElementsAre());
  EXPECT_THAT(run(2s, kbps(100)), ElementsAre());
  EXPECT_THAT(run(4s, kbps(800)), ElementsAre());
}

TEST_F(Camera, NewsThatLeavesThePriceWhereItWasMovesNothing) {
  run(2s, kbps(250));
  news_ = false;
  run(5s, kbps(250));
  run(10s, kbps(295));
  news_ = true;
  EXPECT_THAT(run(5s, kbps(295)), ElementsAre());
  EXPECT_NEAR(run(1s, kbps(350)).back(), 350, 10);
}

TEST_F(Camera, FollowsALastingChangeThatWasTooSmallForNews) {
  news_ = false;
  run(10s, kbps(800));
  camera_.on_change(now_);
  EXPECT_NEAR(run(3s, kbps(250)).back(), 250, 1);
  run(10s, kbps(250));
  camera_.on_change(now_);
  EXPECT_EQ(run(6s, kbps(800)).back(), 400);
}

TEST_F(Camera, WithNoSignOfAChangeNoPriceMovesItUnlessItLastsHalfAMinute) {
  run(2s, kbps(250));
  news_ = false;
  run(8s, kbps(250));
  for (const double price : {10, 800, 150, 400}) EXPECT_THAT(run(28s, kbps(price)), ElementsAre());
  EXPECT_NEAR(run(32s, kbps(150)).back(), 150, 1);
}

TEST_F(Camera, IsStillWithinTenSecondsThoughItsPriceKeepsSliding) {
  news_ = false;
  double price = 380;
  for (int second = 0; second < 10; ++second) run(1s, kbps(price *= 0.94));
  for (int second = 0; second < 3; ++second) EXPECT_THAT(run(1s, kbps(price *= 0.94)), ElementsAre());
}

TEST_F(Camera, MakesUpForARiseThatItOverlookedWhenSomebodyJoinsOrElseAfterHalfAMinute) {
  news_ = false;
  run(12s, kbps(150));
  EXPECT_THAT(run(20s, kbps(220)), ElementsAre());
  camera_.on_change(now_);
  EXPECT_NEAR(run(10s, kbps(220)).back(), 220, 1);
  EXPECT_NEAR(run(32s, kbps(320)).back(), 320, 1);
}

TEST_F(Camera, FollowsAnUndoingWhosePriceComesOnlyAfterItsNews) {
  run(12s, kbps(320));
  run(2s, kbps(150));
  news_ = false;
  run(15s, kbps(150));
  news_ = true;
  run(1500ms, kbps(150));
  news_ = false;
  run(1s, kbps(150));
  EXPECT_NEAR(run(1s, kbps(315)).back(), 315, 15);
  run(5s, kbps(315));
  EXPECT_NEAR(camera_.target().kbps(), 315, 3) << "a move of under 1% is not told";
}

TEST_F(Camera, StopsFollowingAPriceThatKeepsLeapingAndCollapsing) {
  const auto swing = [&] {
    const size_t rises = run(3s, kbps(800)).size();
    run(3s, kbps(150));
    return rises;
  };
  for (int round = 0; round < 3; ++round) swing();
  EXPECT_EQ(swing(), 0);
  EXPECT_EQ(run(10s, kbps(800)).back(), 400);
}

TEST_F(Camera, StartsAgainFromItsFloorAfterAStop) {
  run(5s, kbps(50), kbps(60));
  run(5s, std::nullopt, kbps(60));
  EXPECT_EQ(run(5s, std::nullopt, kbps(300)).front(), 100);
}

TEST_F(Camera, StopsWhileItsOwnUplinkCannotCarryTheFloor) {
  run(5s, kbps(50));
  EXPECT_THAT(run(1s, kbps(50), kbps(60)), ElementsAre());
  EXPECT_THAT(run(5s, kbps(50), kbps(60)), ElementsAre(0));
  EXPECT_THAT(run(5s, kbps(50), kbps(110)), ElementsAre());
  EXPECT_THAT(run(5s, kbps(50), kbps(300)), ElementsAre(100));
}

}  // namespace
}  // namespace tidemesh
