#include "governor/local_health.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>

namespace tidemesh {
namespace {

using Way = Waits::Way;

struct LocalHealthTest : testing::Test {
  LocalHealthTest() { pass(1s, 50us); }

  // Each tenth of a second has ten turns, of which `stalled` come after a long stall.
  void pass(Duration time, Duration wait, double missed = 0, int stalled = 0) {
    for (const Instant end = now + time; now < end; now += 100ms) {
      for (int turn = 0; turn < 10; ++turn) {
        health.waits().on_turn(turn < stalled ? 40ms : wait);
        health.waits().on_timing(now, Way::in, queue_in);
        health.waits().on_timing(now, Way::out, queue_out);
      }
      for (int each = 0; each < datagrams; ++each) health.on_datagram(now, 1ms, 500);
      health.set_cameras_slowed(cameras_slowed);
      health.update(now, missed, usual_strain);
    }
  }

  // A machine with this need over what it has, whose load follows the strain 1.2 s late. Returns the share of
  // the time for which it was overloaded.
  double run_machine(Duration time, double need) {
    int overloaded = 0;
    for (const Instant end = now + time; now < end;) {
      const double load = need * std::exp(-strains.front());
      overloaded += load > 1;
      usual_strain = health.strain();
      cameras_slowed = strains.front() >= Strain::kTilesFrom;
      pass(100ms, from_ms(std::min(0.05 + 0.1 * std::pow(load, 4) / std::max(1 - load, 1e-3), 10.0)),
           std::clamp(1 - 1 / load, 0.005, 1.0));
      strains.pop_front();
      strains.push_back(health.strain());
    }
    return overloaded / (to_seconds(time) * 10);
  }

  Instant now = Instant{} + 1h;
  int datagrams = 100;  // in each tenth of a second: 4 Mbit/s
  Duration queue_in{}, queue_out{};
  double usual_strain = 0;
  double cameras_slowed = 0;
  std::deque<double> strains = std::deque<double>(12);
  LocalHealth health;
};

TEST_F(LocalHealthTest, StallsThatDrainAtOnceAreNoOverload) {
  pass(20s, 50us, 0.1, 3);
  EXPECT_EQ(health.strain(), 0);
}

TEST_F(LocalHealthTest, NoWaitCostsAnythingWhileAllFramesPlay) {
  pass(20s, 15ms);
  EXPECT_EQ(health.strain(), 0);
}

TEST_F(LocalHealthTest, ASmallCallIsNotShedForAMachineThatSomethingElseFills) {
  datagrams = 20;
  pass(5s, 50us);
  pass(20s, 15ms, 0.2);
  EXPECT_EQ(health.strain(), 0);
}

TEST_F(LocalHealthTest, AShortWaitCountsOnlyOnceFramesAreMissed) {
  pass(20s, 2ms, 0.02);
  EXPECT_EQ(health.strain(), 0);
  pass(3s, 2ms, 0.1);
  EXPECT_EQ(health.thrift(), 1);
}

TEST_F(LocalHealthTest, OneBusyMachineIsNotKeptDownByTheFramesThatItsThriftCosts) {
  pass(2s, 20ms, 0.3);
  pass(20s, 1ms, 0.025);
  EXPECT_EQ(health.strain(), 0);
}

TEST_F(LocalHealthTest, RemediesGoBeforeCamerasAreAskedToSlowDownAndTilesGoLast) {
  while (health.thrift() < 1) {
    ASSERT_LT(health.strain(), Strain::kCamerasFrom);
    pass(100ms, 20ms, 0.3);
  }
  while (health.strain() < Strain::kTilesFrom) {
    ASSERT_EQ(health.share_of_pictures(), 1);
    pass(100ms, 20ms, 0.3);
  }
  pass(2s, 20ms, 0.3);
  EXPECT_LT(health.share_of_pictures(), 0.1);
}

TEST_F(LocalHealthTest, NoTileIsShedToSaveAFewFramesWhileCamerasCanStillSlowDown) {
  pass(30s, 6ms, 0.02);
  EXPECT_EQ(health.share_of_pictures(), 1);
  cameras_slowed = 1;
  usual_strain = Strain::kTilesFrom;
  pass(5s, 6ms, 0.02);
  EXPECT_LT(health.share_of_pictures(), 0.7);
}

TEST_F(LocalHealthTest, AQueueCountsOnlyIfItStandsBothWays) {
  queue_in = 80ms;
  pass(10s, 50us, 0.2);
  EXPECT_EQ(health.strain(), 0);
  queue_out = 80ms;
  pass(2s, 50us, 0.2);
  EXPECT_LT(health.share_of_pictures(), 0.5);
}

TEST_F(LocalHealthTest, AMachineSettlesJustUnderWhatItCanDoAndIsBackWithinTenSecondsOfRoom) {
  for (const double need : {1.2, 2.0, 4.0, 10.0}) {
    run_machine(15s, need);
    EXPECT_LT(run_machine(60s, need), 0.03) << need;
    EXPECT_GT(need * std::exp(-health.strain()), 0.7) << need;
    run_machine(10s, 0.5);
    EXPECT_LE(health.strain(), Strain::kCamerasFrom) << need;
    run_machine(5s, 0.5);
  }
}

TEST_F(LocalHealthTest, SheddingThatDoesNotHelpIsGivenUp) {
  cameras_slowed = 1;
  pass(60s, 8ms, 0.02);
  EXPECT_EQ(health.strain(), 0);
  pass(3s, 100ms, 0.5);
  EXPECT_EQ(health.thrift(), 1);
}

TEST_F(LocalHealthTest, StrainedNeighboursDrawABusyMachineAlongButNotOneWithRoom) {
  usual_strain = 2;
  pass(10s, 100us);
  EXPECT_EQ(health.strain(), 0);
  pass(10s, 600us);
  EXPECT_GT(health.strain(), 1);
}

TEST_F(LocalHealthTest, AStrainedNodeOffersLittleMoreThanItReceivesButEnoughForItsCamera) {
  const Rate fibre = Rate::from_kbps(100'000), thin = Rate::from_kbps(2000);
  EXPECT_EQ(health.capacity_within(fibre), fibre);
  pass(5s, 6ms, 0.02);
  EXPECT_NEAR(health.capacity_within(fibre).kbps(), 12'000, 200);
  EXPECT_EQ(health.capacity_within(thin), thin);
}

TEST_F(LocalHealthTest, PicturesAreDroppedUnreadOnlyByAStrainedNodeThatDoesNotCatchUp) {
  const auto work_through = [&](Duration time) {
    for (const Instant end = now + time; now < end; now += 1ms) health.on_datagram(now, 50ms, 1000);
    return health.is_backlog(50ms);
  };
  EXPECT_FALSE(work_through(100ms));
  pass(1s, 20ms, 0.3);
  EXPECT_FALSE(work_through(10ms));
  EXPECT_TRUE(work_through(20ms));
  EXPECT_FALSE(health.is_backlog(5ms));
  health.on_datagram(now, 1ms, 1000);
  EXPECT_FALSE(health.has_backlog());
}

}  // namespace
}  // namespace tidemesh
