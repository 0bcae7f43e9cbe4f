#include "guest/room.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tidemesh::guest {
namespace {

constexpr Duration kDeadline = 150ms;

Rate kbps(double rate) { return Rate::from_kbps(rate); }

TEST(Room, GuestsFillNearHostsAndThenSpillOverToAFarOne) {
  const std::array<Duration, 3> rtts{10ms, 14ms, 34ms};
  std::array<size_t, 3> guests{};
  const auto come = [&](int count) {
    const auto cost = [&](size_t host) {
      const Demand demand{guests[host] + 1, kbps(3000) * static_cast<double>(guests[host] + 1)};
      return rtts[host] + price_of(demand, kbps(60'000), kDeadline).value();
    };
    while (count-- > 0) ++guests[std::ranges::min({0u, 1u, 2u}, {}, cost)];
  };
  come(32);
  EXPECT_NEAR(guests[0], guests[1], 2);
  EXPECT_EQ(guests[2], 0u);
  come(12);
  EXPECT_GT(guests[2], 0u);
  EXPECT_LE(guests[0], 20u);
}

TEST(Room, NobodyIsRefusedWhileSpeechFits) {
  EXPECT_TRUE(price_of({10, kbps(50'000), kbps(300)}, kbps(3100), kDeadline));
  EXPECT_FALSE(price_of({11, kbps(55'000), kbps(300)}, kbps(3100), kDeadline));
  EXPECT_FALSE(price_of({20}, kbps(3100), kDeadline)) << "somebody will speak";
}

TEST(Room, WhatTheModestLeaveGoesToTheOthersEqually) {
  EXPECT_DOUBLE_EQ(fair_share({kbps(5000), kbps(1000), kbps(9000)}, kbps(7000)).kbps(), 3000);
  EXPECT_DOUBLE_EQ(fair_share({kbps(5000), kbps(1000)}, kbps(1000)).kbps(), 500);
  EXPECT_DOUBLE_EQ(fair_share({kbps(5000), kbps(1000)}, kbps(9000)).kbps(), 8000);
}

TEST(Downlink, IsNotJudgedByAFewPongs) {
  Downlink downlink;
  for (Instant now{1000s}; now < Instant{1002s}; now += 100ms) downlink.add(now, {30ms, 40, 40}, kDeadline);
  EXPECT_FALSE(downlink.limit());
}

class AGuestsDownlink : public testing::Test {
 protected:
  // 4 Mbit/s, with 5% loss.
  void carry(Duration time, Duration rtt, Duration growth = 0ms) {
    for (const Instant end = now_ + time; now_ < end; rtt += growth) add({rtt, 50'000, 2500});
  }
  void add(const LineReport& report) { downlink_.add(now_ += 100ms, report, kDeadline); }
  const Downlink& downlink() const { return downlink_; }
  double limit_kbps() const { return downlink_.within_limit(Rate::from_kbps(1e6)).kbps(); }

 private:
  Downlink downlink_;
  Instant now_{1000s};
};

TEST_F(AGuestsDownlink, HeedsAQueueButNotRandomLoss) {
  carry(5s, 30ms);
  carry(200ms, 130ms);
  carry(5s, 30ms);
  EXPECT_FALSE(downlink().limit());
  carry(1s, 40ms, 10ms);
  EXPECT_LT(limit_kbps(), 4000);
  carry(2s, 30ms);
  EXPECT_LT(limit_kbps(), 4000);
  carry(8s, 30ms);
  EXPECT_GT(limit_kbps(), 20'000);
}

TEST_F(AGuestsDownlink, HeedsAQueueThatHasFilledItsBuffer) {
  carry(5s, 30ms);
  for (int i = 0; i < 5; ++i) add({130ms, 50'000, 20'000});
  EXPECT_LT(limit_kbps(), 4000);
}

TEST_F(AGuestsDownlink, TakesALongerPathForNoQueue) {
  carry(5s, 30ms);
  carry(1s, 130ms);
  EXPECT_FALSE(downlink().limit());
  EXPECT_EQ(downlink().rtt(), 130ms);
}

TEST_F(AGuestsDownlink, IsNotJudgedByAnOutage) {
  carry(5s, 30ms);
  add({30ms, 10'000, 5000});
  for (int i = 0; i < 5; ++i) add({});
  add({30ms, 10'000, 40'000});
  EXPECT_FALSE(downlink().limit());
}

TEST(Downlink, SoonOutgrowsALimitThatNoStreamFits) {
  Downlink downlink;
  Instant now{1000s};
  for (; now < Instant{1001s}; now += 100ms) downlink.add(now, {30ms, 19'000, 5000}, kDeadline);
  EXPECT_LT(downlink.limit().value(), kbps(1500));
  for (; now < Instant{1003s}; now += 100ms) downlink.rest(now, 30ms);
  EXPECT_GT(downlink.limit().value(), kbps(2000));
}

}  // namespace
}  // namespace tidemesh::guest
