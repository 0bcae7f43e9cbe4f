#include "control/camera_rate.h"

#include <gmock/gmock.h>

#include <cmath>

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
      camera_.update(now_, {.worst = price, .typical = widespread_ ? price : std::nullopt}, spare);
      if (const std::optional<Rate> target = camera_.poll_target()) told.push_back(target->kbps());
    }
    return told;
  }

  // The share that is admitted of ten frames a second, in a shortage with a target of 200 kbit/s.
  double offer(Duration time, Rate rate) {
    double admitted = 0;
    for (const Instant end = now_ + time; now_ < end; run(100ms, kbps(200)))
      admitted += camera_.admit(now_, static_cast<size_t>(rate.bytes_in(100ms)));
    return admitted / static_cast<double>(time / 100ms);
  }

  void somebody_joins() { camera_.count_heads(now_, ++people_, 5); }

  Instant now_{};
  size_t people_ = 20;
  bool widespread_ = true;
  CameraRate camera_{{kbps(100), kbps(400)}, kbps(400), now_};
};

TEST_F(Camera, StartsAtItsCeilingAndIsToldSoOnce) { EXPECT_THAT(run(10s, std::nullopt), ElementsAre(400)); }

TEST_F(Camera, InAShortageGetsLessThanItsTargetIfMostOfItIsRefused) {
  offer(10s, kbps(4000));
  EXPECT_NEAR(4000 * offer(60s, kbps(4000)), 120, 20);
}

TEST_F(Camera, IsRefusedNoMoreOnceItIsOnlyAFifthOver) {
  EXPECT_LT(offer(10s, kbps(800)), 0.7);
  offer(15s, kbps(240));
  EXPECT_EQ(offer(60s, kbps(240)), 1);
}

TEST_F(Camera, NoPriceTakesItBelowItsFloor) { EXPECT_EQ(run(5s, kbps(10)).back(), 100); }

TEST_F(Camera, FollowsALargeFallWithinAThirdOfASecond) {
  run(5s, kbps(800));
  EXPECT_NEAR(run(300ms, kbps(250)).back(), 250, 1);
}

TEST_F(Camera, ReturnsToItsCeilingAsSoonAsThePriceAllows) {
  run(10s, kbps(350));
  EXPECT_EQ(run(2s, kbps(420)).back(), 400);
}

TEST_F(Camera, AtRestIgnoresALimitThatWandersWithinItsDeadBand) {
  run(12s, kbps(250));
  for (const double limit : {235, 280, 240, 285}) EXPECT_THAT(run(10s, kbps(limit)), ElementsAre());
}

TEST_F(Camera, AtRestIgnoresAPriceThatWandersOrLeapsForAMoment) {
  run(7s, kbps(250));
  for (const double price : {215, 310, 225, 300}) EXPECT_THAT(run(10s, kbps(price)), ElementsAre());
  EXPECT_THAT(run(2s, kbps(100)), ElementsAre());
  EXPECT_THAT(run(4s, kbps(800)), ElementsAre());
}

TEST_F(Camera, IsStillWithinTenSecondsThoughItsPriceKeepsSliding) {
  double price = 380;
  for (int second = 0; second < 10; ++second) run(1s, kbps(price *= 0.94));
  for (int second = 0; second < 3; ++second) EXPECT_THAT(run(1s, kbps(price *= 0.94)), ElementsAre());
}

TEST_F(Camera, FollowsAnUndoingWithinASecond) {
  run(12s, kbps(320));
  run(19500ms, kbps(150));
  run(1s, kbps(315));
  EXPECT_NEAR(camera_.target().kbps(), 315, 15);
}

TEST_F(Camera, AnswersAnOverloadWithinASecondHoweverLongItHasRested) {
  run(60s, kbps(300));
  EXPECT_NEAR(run(1s, kbps(200)).back(), 200, 3);
}

TEST_F(Camera, GivesAShortageOfAFewViewersTimeToMoveAndThenHeedsIt) {
  widespread_ = false;
  run(12s, std::nullopt);
  EXPECT_THAT(run(2s, kbps(150)), ElementsAre());
  EXPECT_THAT(run(3s, std::nullopt), ElementsAre());
  EXPECT_NEAR(run(4s, kbps(150)).back(), 150, 3);
}

TEST_F(Camera, TakesACutBackWithinTwoSecondsOfRoomReturning) {
  run(30s, kbps(150));
  EXPECT_NEAR(run(2s, kbps(315)).back(), 315, 5);
  run(30s, kbps(315));
  EXPECT_EQ(run(2s, std::nullopt).back(), 400);
}

TEST_F(Camera, DoesNotFollowALimitThatCreepsUpAsRoutesSettle) {
  double limit = 250;
  run(12s, kbps(limit));
  for (int second = 0; second < 20; ++second) EXPECT_THAT(run(1s, kbps(limit *= 1.01)), ElementsAre());
}

TEST_F(Camera, LeavesRoomThatHasCreptUpUntilTheNextChangeAndThenTakesAllOfIt) {
  double limit = 150;
  run(12s, kbps(limit));
  for (int second = 0; second < 25; ++second) EXPECT_THAT(run(1s, kbps(limit *= 1.02)), ElementsAre());
  EXPECT_THAT(run(600s, kbps(limit)), ElementsAre());
  somebody_joins();
  run(2s, kbps(limit));
  EXPECT_NEAR(camera_.target().kbps(), limit, 5);
  EXPECT_THAT(run(60s, kbps(limit)), ElementsAre());
}

TEST_F(Camera, TakesRoomThatCreepsUpBehindAnOverloadBeforeItComesToRest) {
  run(30s, std::nullopt);
  run(5s, kbps(110));
  for (const double limit : {120, 135, 150, 165, 170}) run(800ms, kbps(limit));
  run(1s, kbps(175));
  EXPECT_GT(camera_.target().kbps(), 150);
  for (const double limit : {180, 190, 200, 210}) EXPECT_THAT(run(10s, kbps(limit)), ElementsAre());
}

TEST_F(Camera, DoesNotLeapForALittleRoomJustBeforeItComesToRest) {
  run(30s, std::nullopt);
  run(6s, kbps(263));
  for (const double limit : {280, 300, 315, 324, 324, 324})
    EXPECT_THAT(run(500ms, kbps(limit)), ElementsAre());
}

TEST_F(Camera, SeesAStepPastItsCeilingThoughMostOfItGoesUnreported) {
  double limit = 280;
  run(12s, kbps(limit));
  while (limit < 390) run(1s, kbps(limit *= 1.02));
  run(1500ms, std::nullopt);
  EXPECT_EQ(camera_.target().kbps(), 400);
}

TEST_F(Camera, IsNotLeftFarBelowALimitThatHasComeBackByDegrees) {
  double limit = 110;
  run(12s, kbps(limit));
  while (limit < 380) run(1s, kbps(limit *= 1.02));
  run(3s, kbps(limit));
  EXPECT_GT(camera_.target().kbps(), 0.45 * limit);
  while (limit < 450) run(1s, kbps(limit *= 1.02));
  run(3s, kbps(limit));
  EXPECT_EQ(camera_.target().kbps(), 400);
}

TEST_F(Camera, IsUnmovedByAChangeThatLeavesItsLimitNearWhereItWas) {
  run(12s, kbps(250));
  for (const double limit : {230, 280}) {
    somebody_joins();
    EXPECT_THAT(run(10s, kbps(limit)), ElementsAre());
  }
}

TEST_F(Camera, TakesACameraThatStopsForAChangeButNotAMemberWhoIsGivenUpLongAfterItsCrash) {
  camera_.count_heads(now_, 20, 5);
  double limit = 150;
  run(12s, kbps(limit));
  for (int second = 0; second < 25; ++second) run(1s, kbps(limit *= 1.02));
  camera_.count_heads(now_, 19, 4);
  EXPECT_THAT(run(10s, kbps(limit)), ElementsAre());
  camera_.count_heads(now_, 19, 3);
  run(2s, kbps(limit));
  EXPECT_NEAR(camera_.target().kbps(), limit, 5);
}

TEST_F(Camera, FollowsALastingChangeInThreeSecondsDownAndSixUp) {
  run(10s, kbps(800));
  EXPECT_NEAR(run(3s, kbps(250)).back(), 250, 1);
  run(10s, kbps(250));
  EXPECT_EQ(run(6s, kbps(800)).back(), 400);
}

TEST_F(Camera, StaysAtItsCeilingUnderALimitThatHoversJustBelowIt) {
  run(20s, kbps(385));
  for (int dip = 0; dip < 5; ++dip) {
    EXPECT_THAT(run(2s, kbps(365)), ElementsAre());
    EXPECT_THAT(run(8s, kbps(385)), ElementsAre());
  }
}

// The viewer in the middle is now behind one gateway, and now behind another.
TEST_F(Camera, StaysAtItsCeilingThroughTheDipsOfALimitThatComesAndGoes) {
  run(2s, std::nullopt);
  for (int dip = 0; dip < 8; ++dip) {
    for (const double limit : {440, 390, 430, 385}) EXPECT_THAT(run(600ms, kbps(limit)), ElementsAre());
    EXPECT_THAT(run(1200ms, kbps(355)), ElementsAre());
  }
  EXPECT_NEAR(run(1s, kbps(320)).back(), 320, 3);
}

TEST_F(Camera, JustUnderItsCeilingAnswersAMildFallAsOneAtItDoes) {
  run(1s, kbps(300));
  run(20s, kbps(392));
  EXPECT_NEAR(run(1s, kbps(355)).back(), 355, 3);
}

TEST_F(Camera, IsQuickToReturnFromAShortageThatCameInStepsJustAfterItStarted) {
  run(5s, std::nullopt);
  for (const double limit : {340, 290, 240, 200}) run(700ms, kbps(limit));
  run(17s, kbps(200));
  EXPECT_EQ(run(1s, std::nullopt).back(), 400);
}

TEST_F(Camera, StillAnswersAnOverloadAfterItsLimitHasWandered) {
  run(12s, kbps(250));
  for (const double limit : {310, 225, 300}) run(10s, kbps(limit));
  run(3s, kbps(120));
  EXPECT_NEAR(camera_.target().kbps(), 120, 3);
}

TEST_F(Camera, TakesAStepThatLastsAfterItsLimitHasWandered) {
  run(12s, kbps(250));
  for (const double limit : {310, 225}) run(10s, kbps(limit));
  EXPECT_THAT(run(4s, kbps(390)), ElementsAre());
  run(4s, kbps(390));
  EXPECT_NEAR(camera_.target().kbps(), 390, 10);
  EXPECT_THAT(run(60s, kbps(390)), ElementsAre());
}

TEST_F(Camera, TakesAStepThatLastsAfterItsRisesWereTakenBack) {
  run(12s, kbps(350));
  for (int dip = 0; dip < 2; ++dip) {
    run(3s, kbps(200));
    run(3s, kbps(350));
  }
  run(12s, kbps(200));
  run(8s, kbps(350));
  EXPECT_NEAR(camera_.target().kbps(), 350, 5);
  EXPECT_THAT(run(60s, kbps(350)), ElementsAre());
}

TEST_F(Camera, TakesBackACutForAFewViewersOnceTheirShortageIsOver) {
  widespread_ = false;
  run(12s, std::nullopt);
  run(20s, kbps(250));
  run(8s, kbps(420));
  EXPECT_EQ(camera_.target().kbps(), 400);
}

TEST_F(Camera, AnswersACollapseAtOnceThoughItsLimitHasWandered) {
  run(12s, kbps(300));
  for (const double limit : {365, 270}) run(10s, kbps(limit));
  run(500ms, kbps(100));
  EXPECT_EQ(camera_.target().kbps(), 100);
}

TEST_F(Camera, IsNotLeftLowByADipInTheLastMomentBeforeItRests) {
  run(30s, std::nullopt);
  run(3s, kbps(350));
  for (int dip = 0; dip < 3; ++dip) {
    run(1500ms, kbps(350));
    run(400ms, kbps(200));
  }
  run(9s, kbps(350));
  EXPECT_NEAR(camera_.target().kbps(), 350, 10);
}

TEST_F(Camera, FollowsAShortageAndItsEndWhileAMemberFlaps) {
  const auto flap = [&](double limit) {
    for (int second = 0; second < 12; ++second) {
      camera_.count_heads(now_, people_ + second % 2, 5);
      run(1s, kbps(limit + second % 3 * 8));
    }
    return camera_.target().kbps();
  };
  EXPECT_EQ(flap(500), 400);
  EXPECT_NEAR(flap(200), 200, 16);
  const double rested = camera_.target().kbps();
  EXPECT_EQ(flap(200), rested);
  EXPECT_NEAR(flap(320), 320, 16);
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

TEST_F(Camera, DISABLED_IsNotCutForAMinorityThatEvenItsFloorWouldNotFit) {
  widespread_ = false;
  run(12s, std::nullopt);
  EXPECT_THAT(run(20s, kbps(60)), ElementsAre());
}

TEST_F(Camera, StartsAgainFromItsFloorAfterAStop) {
  run(5s, kbps(50), kbps(60));
  run(5s, std::nullopt, kbps(60));
  EXPECT_EQ(run(5s, std::nullopt, kbps(300)).front(), 100);
}

TEST_F(Camera, ComesBackAsSoonAfterItsFourthStopAsAfterItsFirst) {
  for (const Rate room : {kbps(5000), kbps(500)}) {
    for (int stop = 0; stop < 4; ++stop) {
      EXPECT_EQ(run(4s, std::nullopt, kbps(60)).back(), 0);
      EXPECT_THAT(run(3s, std::nullopt, room), testing::Not(testing::IsEmpty()));
      run(6s, std::nullopt, room);
    }
  }
}

TEST_F(Camera, StopsWhileItsOwnUplinkCannotCarryTheFloor) {
  run(5s, kbps(50));
  EXPECT_THAT(run(1s, kbps(50), kbps(60)), ElementsAre());
  EXPECT_THAT(run(5s, kbps(50), kbps(60)), ElementsAre(0));
  EXPECT_THAT(run(5s, kbps(50), kbps(110)), ElementsAre());
  EXPECT_THAT(run(5s, kbps(50), kbps(300)), ElementsAre(100));
}

// A camera that only its own uplink limits.
class OneUplink : public testing::Test {
 protected:
  OneUplink() { run(10s, 300); }

  // The target at the end.
  double run(Duration time, double limit_kbps) {
    for (const Instant end = now_ + time; now_ < end; now_ += 100ms)
      target_.update(now_, {.own = kbps(limit_kbps)});
    return std::round(target_.rate().kbps());
  }

  Instant now_{};
  Target target_{{kbps(50), kbps(1000)}, kbps(1000), now_};
};

TEST_F(OneUplink, DISABLED_ALimitThatWandersIsHeldStill) {
  EXPECT_EQ(run(10s, 240), 300);
  EXPECT_EQ(run(10s, 380), 300);
}

TEST_F(OneUplink, ALargeChangeIsFollowedOnlyIfItLasts) {
  EXPECT_EQ(run(500ms, 130), 300);
  EXPECT_EQ(run(1s, 130), 130);
  EXPECT_EQ(run(10s, 500), 500);
}

TEST_F(OneUplink, SoIsOneThatIsSmaller) {
  EXPECT_EQ(run(500ms, 170), 300);
  EXPECT_EQ(run(1s, 170), 170);
}

TEST_F(OneUplink, AMildFallIsFollowedAtOnceAfterAChange) {
  target_.on_change(now_);
  EXPECT_EQ(run(100ms, 240), 240);
}

TEST_F(OneUplink, ACollapseIsFollowedAtOnce) { EXPECT_EQ(run(100ms, 80), 80); }

TEST(ACamerasLargestFrame, FollowsItsLineAndTheDeadlineButHoldsThreeUsualFrames) {
  const auto largest = [](double line_kbps, Duration deadline) {
    CameraRate camera{{kbps(300), kbps(1200)}, kbps(1200), Instant{}};
    return camera.poll_frame_size(kbps(line_kbps), deadline).value().bytes;
  };
  EXPECT_NEAR(largest(1e6, 150ms), 30'000, 1);
  EXPECT_NEAR(largest(1e6, 300ms), 60'000, 1);
  EXPECT_EQ(largest(1e6, 10s), kMaxFrameBytes);
  EXPECT_NEAR(largest(4800, 150ms), 22'500, 1);
  EXPECT_NEAR(largest(2000, 150ms), 15'000, 1);
}

TEST(ACamerasLargestFrame, IsToldAgainOnlyOnceItHasMovedFar) {
  CameraRate camera{{kbps(100), kbps(400)}, kbps(400), Instant{}};
  EXPECT_TRUE(camera.poll_frame_size(kbps(5000), 150ms));
  EXPECT_FALSE(camera.poll_frame_size(kbps(5400), 150ms));
  EXPECT_TRUE(camera.poll_frame_size(kbps(3000), 150ms));
}

}  // namespace
}  // namespace tidemesh
