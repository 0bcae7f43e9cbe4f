#include "estimate/dispersion.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.h"

namespace tidemesh {
namespace {

constexpr Rate kLine = Rate::from_kbps(20'000);
constexpr size_t kBytes = 1200;
constexpr size_t kLanes = 5;

// With 2 ms of jitter, and each receiver's clock a minute from the next.
std::vector<ProbeDatagram> probe_through(double burst_bytes, size_t datagrams) {
  Random random{1};
  std::vector<ProbeDatagram> probe;
  for (size_t at = 0; at < datagrams; ++at) {
    const Duration queued =
        kLine.time_for(std::max(static_cast<double>((at + 1) * kBytes) - burst_bytes, 0.0));
    probe.push_back({kBytes, at % kLanes, 60s * (at % kLanes) + queued + from_ms(random.between(0, 2))});
  }
  return probe;
}

TEST(Dispersion, ATokenBucketShowsBothItsRateAndItsDepth) {
  const Dispersion seen = fit_dispersion(probe_through(64'000, 100)).value();
  EXPECT_NEAR(seen.rate() / kLine, 1, 0.05);
  EXPECT_NEAR(seen.burst_bytes, 64'000, 4'000);
}

TEST(Dispersion, AProbeThatFitsInTheBucketIsNotSpreadOut) {
  EXPECT_LT(fit_dispersion(probe_through(64'000, 40))->spread_ms, 2);
}

TEST(Dispersion, OneReceiverThatIsSlowOrLiesChangesNothing) {
  for (const double stretch : {3.0, 0.0, -10.0}) {
    std::vector<ProbeDatagram> probe = probe_through(0, 50);
    for (ProbeDatagram& datagram : probe) {
      if (datagram.lane == 0) datagram.arrived = from_ms(to_ms(*datagram.arrived) * stretch);
    }
    EXPECT_NEAR(fit_dispersion(probe)->rate() / kLine, 1, 0.05) << stretch;
  }
}

TEST(Dispersion, WhatFollowsAnOverflowIsLeftOut) {
  std::vector<ProbeDatagram> probe = probe_through(0, 60);
  for (size_t at = 40; at < 59; ++at) probe[at].arrived.reset();
  probe[59].arrived = *probe[39].arrived + 1ms;
  const Dispersion seen = fit_dispersion(probe).value();
  EXPECT_TRUE(seen.overflowed);
  EXPECT_NEAR(seen.rate() / kLine, 1, 0.05);
}

TEST(Dispersion, AProbeThatIsLostSaysNothing) {
  EXPECT_FALSE(fit_dispersion(std::vector<ProbeDatagram>(25, {kBytes})));
}

}  // namespace
}  // namespace tidemesh
