#include "guest/room.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tidemesh::guest {
namespace {

constexpr Duration kDeadline = 150ms;

TEST(Room, GuestsFillANearHostAndThenSpillOverToAFarOne) {
  const std::array<Duration, 3> rtts{10ms, 14ms, 70ms};
  std::array<size_t, 3> guests{};
  const auto come = [&] {
    const auto cost = [&](size_t host) {
      const auto price = price_of(guests[host] + 1, usual_need(40), Rate::from_kbps(100'000), kDeadline);
      return price ? cost_of(rtts[host], *price) : Duration::max();
    };
    const size_t best = std::ranges::min({0u, 1u, 2u}, {}, cost);
    return cost(best) != Duration::max() && ++guests[best];
  };
  for (int i = 0; i < 24; ++i) come();
  EXPECT_NEAR(guests[0], guests[1], 2);
  EXPECT_EQ(guests[2], 0u);
  while (come()) {
  }
  EXPECT_EQ(guests, (std::array<size_t, 3>{20, 20, 20}));
}

TEST(Downlink, HeedsAQueueButNotRandomLoss) {
  Downlink downlink;
  Instant now{1000s};
  const auto carry = [&](Duration time, Duration rtt) {
    for (const Instant end = now + time; now < end;)
      downlink.add(now += 100ms, {rtt, 50'000, 2500}, kDeadline);
  };
  carry(5s, 30ms);
  carry(200ms, 130ms);
  carry(5s, 30ms);
  EXPECT_FALSE(downlink.limit());
  carry(1s, 130ms);
  EXPECT_LT(downlink.limit().value(), Rate::from_kbps(4000));
  carry(10s, 30ms);
  EXPECT_GT(downlink.limit().value(), Rate::from_kbps(4000));
}

}  // namespace
}  // namespace tidemesh::guest
