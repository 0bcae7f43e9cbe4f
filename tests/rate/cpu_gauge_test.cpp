#include "rate/cpu_gauge.h"

#include <gtest/gtest.h>

#include <utility>

namespace tidemesh {
namespace {

constexpr Rate kUplink = Rate::from_kbps(100'000);
constexpr Rate kAskedOfIt = Rate::from_kbps(60'000);

// A relay that is given three quarters of what it offers, up to what is asked of it.
class CpuGaugeTest : public testing::Test {
 protected:
  Rate upload() const { return std::min(kAskedOfIt, gauge.ceiling().value_or(kUplink) * 0.75); }

  void run(Duration span, auto wait) {
    for (Duration passed{}; passed < span; passed += 100ms) {
      gauge.on_datagram(wait());
      gauge.update(upload(), kUplink);
    }
  }
  void run_waiting(Duration span, Duration wait) {
    run(span, [&] { return wait; });
  }

  CpuGauge gauge;
};

TEST_F(CpuGaugeTest, NeitherBatchingNorOneLongPauseSetsACeiling) {
  run_waiting(10s, 2ms);
  run_waiting(100ms, 3s);
  EXPECT_FALSE(gauge.ceiling());
}

TEST_F(CpuGaugeTest, WhatWaitedThroughAPauseIsNoPressure) {
  run_waiting(10s, 1ms);
  run_waiting(200ms, 8s);
  EXPECT_EQ(gauge.pressure(), 0);
  run_waiting(1s, 1ms);
  EXPECT_EQ(gauge.pressure(), 0);
}

TEST_F(CpuGaugeTest, OnlyWaitsThatAreUnbearableAndLastAreAStall) {
  run_waiting(5s, 6ms);
  run_waiting(200ms, 8s);
  EXPECT_EQ(gauge.stall(), 0ms);
  run_waiting(1s, 17ms);
  EXPECT_EQ(gauge.stall(), 17ms);
  run_waiting(1s, 1ms);
  EXPECT_EQ(gauge.stall(), 0ms);
}

TEST_F(CpuGaugeTest, AStarvedRelayOffersAboutWhatItCanSendAndAllAgainOnceItHasTheTime) {
  const Rate most = Rate::from_kbps(30'000);
  run(20s, [&] { return from_ms(1 / std::max(1 - upload() / most, 0.01)); });
  EXPECT_LT(upload(), most);
  EXPECT_GT(upload(), most * 0.65);

  run_waiting(15s, 1ms);
  EXPECT_FALSE(gauge.ceiling());
}

TEST_F(CpuGaugeTest, ABadMomentBeforeAnyLoadIsSoonForgotten) {
  for (int update = 0; update < 4; ++update) {
    gauge.on_datagram(30ms);
    gauge.update(Rate{}, kUplink);
  }
  run_waiting(5s, 1ms);
  EXPECT_FALSE(gauge.ceiling());
}

TEST_F(CpuGaugeTest, AFullMachineCutsTheOfferThoughNoWaitIsLong) {
  run(3s, [&] {
    gauge.on_overrun();
    return 4ms;
  });
  EXPECT_TRUE(gauge.swamped());
  EXPECT_LT(upload(), kAskedOfIt * 0.8);

  run_waiting(8s, 1ms);
  EXPECT_TRUE(gauge.swamped());
  run_waiting(15s, 1ms);
  EXPECT_FALSE(gauge.ceiling());
}

// Where many share a machine, nothing warns of the edge, and the load follows the offer seconds later.
TEST_F(CpuGaugeTest, ALoadThatWasTooMuchTwiceIsNotTriedAgainForMinutes) {
  int overrun_for = 0;
  int spells = 0;
  const auto wait = [&] {
    if (upload() > kAskedOfIt * 0.8) spells += std::exchange(overrun_for, 30) == 0;
    if (overrun_for > 0 && overrun_for--) gauge.on_overrun();
    return 3ms;
  };
  run(60s, wait);
  const Rate settled = upload();
  run(240s, wait);
  EXPECT_EQ(spells, 2);
  EXPECT_EQ(upload(), settled);
  EXPECT_GT(upload(), kAskedOfIt * 0.6);

  run_waiting(120s, 1ms);
  EXPECT_FALSE(gauge.ceiling());
}

TEST_F(CpuGaugeTest, ANodeThatIsLateWhateverItSendsStillOffersSomething) {
  run_waiting(60s, 50ms);
  EXPECT_GT(upload(), Rate::from_kbps(3000));
  EXPECT_TRUE(gauge.swamped());
}

}  // namespace
}  // namespace tidemesh
