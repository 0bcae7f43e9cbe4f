#include "estimate/cpu_limit.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

constexpr Rate kUplink = Rate::from_kbps(100'000);
constexpr Rate kAskedOfIt = Rate::from_kbps(60'000);

// A relay that is given three quarters of what it offers, up to what is asked of it.
class CpuLimitTest : public testing::Test {
 protected:
  Rate upload() const { return std::min(kAskedOfIt, limit.ceiling().value_or(kUplink) * 0.75); }

  void run(Duration span, auto wait) {
    for (Duration passed{}; passed < span; passed += 100ms) {
      limit.on_datagram(wait());
      limit.update(upload(), kUplink);
    }
  }
  void run_waiting(Duration span, Duration wait) {
    run(span, [&] { return wait; });
  }

  CpuLimit limit;
};

TEST_F(CpuLimitTest, NeitherBatchingNorOneLongPauseSetsACeiling) {
  run_waiting(10s, 2ms);
  run_waiting(100ms, 3s);
  EXPECT_FALSE(limit.ceiling());
}

TEST_F(CpuLimitTest, WhatWaitedThroughAPauseIsNoPressure) {
  run_waiting(10s, 1ms);
  run_waiting(200ms, 8s);
  EXPECT_EQ(limit.pressure(), 0);
  run_waiting(1s, 1ms);
  EXPECT_EQ(limit.pressure(), 0);
}

TEST_F(CpuLimitTest, OnlyWaitsThatAreUnbearableAndLastAreAStall) {
  run_waiting(5s, 6ms);
  run_waiting(200ms, 8s);
  EXPECT_EQ(limit.stall(), 0ms);
  run_waiting(1s, 17ms);
  EXPECT_EQ(limit.stall(), 17ms);
  run_waiting(1s, 1ms);
  EXPECT_EQ(limit.stall(), 0ms);
}

TEST_F(CpuLimitTest, AStarvedRelayOffersAboutWhatItCanSendAndAllAgainOnceItHasTheTime) {
  const Rate most = Rate::from_kbps(30'000);
  run(20s, [&] { return from_ms(1 / std::max(1 - upload() / most, 0.01)); });
  EXPECT_LT(upload(), most);
  EXPECT_GT(upload(), most * 0.65);

  run_waiting(15s, 1ms);
  EXPECT_FALSE(limit.ceiling());
}

TEST_F(CpuLimitTest, ABadMomentBeforeAnyLoadIsSoonForgotten) {
  for (int update = 0; update < 4; ++update) {
    limit.on_datagram(30ms);
    limit.update(Rate{}, kUplink);
  }
  run_waiting(5s, 1ms);
  EXPECT_FALSE(limit.ceiling());
}

TEST_F(CpuLimitTest, AFullMachineCutsTheOfferThoughNoWaitIsLong) {
  run(3s, [&] {
    limit.on_overrun();
    return 4ms;
  });
  EXPECT_TRUE(limit.swamped());
  EXPECT_LT(upload(), kAskedOfIt * 0.8);

  run_waiting(8s, 1ms);
  EXPECT_FALSE(limit.swamped());
  EXPECT_FALSE(limit.ceiling());
}

TEST_F(CpuLimitTest, ANodeWhoseNeighboursAreAsLateKeepsItsOfferAndHasParityAgainSoonAfter) {
  run(30s, [&] {
    limit.on_overrun();
    limit.on_shared_shortage(1);
    return 15ms;
  });
  EXPECT_FALSE(limit.ceiling());
  EXPECT_EQ(limit.stall(), 0ms);
  EXPECT_GT(limit.wait_ms(), 9);
  EXPECT_EQ(limit.pressure(), 1);

  limit.on_shared_shortage(0);
  run_waiting(9s, 1ms);
  EXPECT_LT(limit.wait_ms(), 1.1);
  EXPECT_EQ(limit.pressure(), 0);
  EXPECT_FALSE(limit.swamped());
}

TEST_F(CpuLimitTest, ACeilingIsGoneWithinTenSecondsHoweverOftenTheNodeWasLate) {
  for (int spell = 0; spell < 4; ++spell) {
    run_waiting(10s, 20ms);
    EXPECT_TRUE(limit.ceiling());
    run_waiting(10s, 1ms);
    EXPECT_FALSE(limit.ceiling());
  }
}

TEST_F(CpuLimitTest, ANodeThatIsLateWhateverItSendsStillOffersSomething) {
  run_waiting(60s, 50ms);
  EXPECT_GT(upload(), Rate::from_kbps(3000));
  EXPECT_TRUE(limit.swamped());
}

}  // namespace
}  // namespace tidemesh
