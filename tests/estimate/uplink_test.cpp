#include <gtest/gtest.h>

#include <numeric>

#include "estimate/uplink_model.h"

namespace tidemesh {
namespace {

constexpr Rate mbps(double rate) { return Rate::from_kbps(rate * 1000); }

struct Shrink {
  size_t peers;
  double cap_mbps;
  double demand_mbps;
  double shrunk_mbps;
  Duration buffer;
  Duration drained_within = 1500ms;
};

void PrintTo(const Shrink& shrink, std::ostream* out) {
  *out << shrink.peers << " peers, " << shrink.cap_mbps << " to " << shrink.shrunk_mbps << " Mbit/s, "
       << to_ms(shrink.buffer) << " ms";
}

TEST(UplinkCapacity, AStallOnAnIdleLinkDoesNotStarveIt) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    UplinkModel model(mbps(25), 100, seed);
    model.demand = mbps(1);
    model.run(2s);
    model.longer_out = 80ms;
    const Rate during = model.run(100ms).least_capacity;
    model.longer_out = {};
    EXPECT_GT(std::min(during, model.run(3s).least_capacity), mbps(4)) << seed;
  }
}

TEST(UplinkCapacity, AnIdleLinkThatShrankUnseenIsNotOverrunOnceItIsNeeded) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    UplinkModel model(mbps(50), 100, seed);
    model.demand = mbps(1);
    model.link = mbps(3);
    model.run(15s);
    model.demand = mbps(8);
    EXPECT_LT(model.run(5s).busiest_second, mbps(3)) << seed;
  }
}

TEST(UplinkCapacity, NorIsOneThatShrankToAFiftiethOrHasAShallowBuffer) {
  for (const auto& [link, buffer] : {std::pair{0.6, 100ms}, {1.0, 500ms}, {7.0, 50ms}, {2.0, 10ms}}) {
    for (uint64_t seed = 1; seed <= 10; ++seed) {
      UplinkModel model(mbps(50), 20, seed);
      model.link = mbps(50);
      model.demand = mbps(0.2);
      model.buffer = buffer;
      model.run(5s);
      model.link = mbps(link);
      model.run(10s);
      model.demand = mbps(30);
      EXPECT_LT(model.run(5s).busiest_second / model.link, 1) << link << " " << seed;
    }
  }
}

TEST(UplinkCapacity, AnIdleLinkWithHeavyJitterAndLossKeepsItsCap) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    UplinkModel model(mbps(50), 20, seed);
    model.demand = mbps(1);
    model.jitter = 20ms;
    model.loss = 0.1;
    EXPECT_EQ(model.run(60s).least_capacity, mbps(50)) << seed;
  }
}

class UntoldShrink : public testing::TestWithParam<Shrink> {};

TEST_P(UntoldShrink, IsFoundDrainedRespectedAndUndone) {
  const Shrink shrink = GetParam();
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    UplinkModel model(mbps(shrink.cap_mbps), shrink.peers, seed);
    model.link = mbps(shrink.cap_mbps);
    model.demand = mbps(shrink.demand_mbps);
    model.buffer = shrink.buffer;
    model.run(3s);

    model.link = mbps(shrink.shrunk_mbps);
    EXPECT_LT(to_ms(model.run(6s).queue_last_seen), to_ms(shrink.drained_within));
    const auto shrunk = model.run(20s);
    EXPECT_LE(shrunk.busiest_second / model.link, 1);
    EXPECT_GT(shrunk.least_capacity / model.link, 0.7);

    model.link = mbps(shrink.cap_mbps);
    model.run(4s);
    EXPECT_GT(model.uplink().capacity() / model.link, 0.7);
  }
}

INSTANTIATE_TEST_SUITE_P(UplinkCapacity, UntoldShrink,
                         testing::Values(Shrink{100, 75, 40, 25, 250ms}, Shrink{100, 75, 26, 25, 500ms},
                                         Shrink{100, 25, 14, 2, 100ms, 3s}, Shrink{100, 25, 14, 8, 500ms},
                                         Shrink{100, 25, 14, 8, 30ms}, Shrink{1, 10, 2.5, 1, 500ms, 3s}));

TEST(UplinkCapacity, RandomLossAndJitterAreNotCongestion) {
  for (const size_t peers : {1, 100}) {
    UplinkModel model(mbps(75), peers);
    model.loss = 0.05;
    model.jitter = 10ms;
    EXPECT_EQ(model.run(60s).least_capacity, mbps(75));
  }
}

TEST(UplinkCapacity, HeavyLossThatSendingLessDoesNotCureCostsOnlyAMoment) {
  UplinkModel model(mbps(75), 100);
  model.run(3s);
  model.loss = 0.25;
  model.run(4s);
  EXPECT_EQ(model.run(10s).least_capacity.kbps(), 75'000);
}

TEST(UplinkCapacity, DISABLED_ALossOfHalfOnTheWayOutAloneCostsOnlyAMoment) {
  UplinkModel model(mbps(20), 30);
  model.link = mbps(20);
  model.demand = mbps(5);
  model.run(3s);
  model.loss = 0.5;
  model.run(6s);
  EXPECT_GT(model.run(10s).least_capacity, mbps(15));
}

TEST(UplinkCapacity, ProbesRestoreWhatALossOfHalfHasCut) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    UplinkModel model(mbps(20), 30, seed);
    model.link = mbps(20);
    model.demand = mbps(5);
    model.run(3s);
    model.loss = 0.5;
    model.run(15s);
    model.loss = 0.02;
    model.run(5s);
    EXPECT_GT(model.run(10s).least_capacity, mbps(15)) << seed;
  }
}

TEST(UplinkCapacity, ASlowerLastMileIsNotCongestion) {
  UplinkModel model(mbps(75), 100);
  model.run(3s);
  model.longer_out = model.longer_in = 48ms;
  EXPECT_EQ(model.run(10s).least_capacity.kbps(), 75'000);

  model.link = mbps(25);
  model.run(3s);
  EXPECT_LE(model.run(5s).busiest_second, model.link) << "a real queue still shows on top of it";
}

TEST(UplinkCapacity, NorIsOneThatIsOnlyALittleSlowerThanItsJitter) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    UplinkModel model(mbps(25), 20, seed);
    model.demand = mbps(1);
    model.jitter = 20ms;
    model.run(5s);
    model.longer_out = model.longer_in = 25ms;
    EXPECT_EQ(model.run(5s).least_capacity.kbps(), 25'000) << seed;
  }
}

TEST(UplinkCapacity, ALongerWayOutCostsOnlyAMoment) {
  UplinkModel model(mbps(75), 100);
  model.run(3s);
  model.longer_out = 48ms;
  model.run(2s);
  EXPECT_EQ(model.run(10s).least_capacity.kbps(), 75'000);
}

TEST(UplinkCapacity, OnePeersFullDownlinkIsNotThisUplink) {
  for (const size_t peers : {2, 100}) {
    UplinkModel model(mbps(75), peers);
    model.first_peer_queue = 300ms;
    EXPECT_EQ(model.run(10s).least_capacity.kbps(), 75'000);
  }
}

TEST(UplinkCapacity, WithNoCapItStartsModestlyAndLeavesRoomForOtherTraffic) {
  UplinkModel model(std::nullopt, 100);
  model.link = mbps(20);
  EXPECT_LT(model.uplink().capacity(), mbps(3));
  EXPECT_LT(model.run(3s).longest_queue, 30ms);
  EXPECT_GT(model.uplink().capacity(), mbps(15.5));
  EXPECT_LT(model.run(20s).busiest_second, mbps(17));
}

TEST(UplinkCapacity, WithNoCapAnyLineIsFoundWithinSecondsWhateverItsShaperLetsThrough) {
  for (const double link : {1.0, 4.0, 20.0, 100.0, 250.0}) {
    for (const double burst : {0, 3'200, 20'000, 64'000}) {
      for (uint64_t seed = 1; seed <= 5; ++seed) {
        SCOPED_TRACE(testing::Message() << link << " Mbit/s, " << burst << " bytes, seed " << seed);
        UplinkModel model(std::nullopt, 30, seed);
        model.link = mbps(link);
        model.burst_bytes = burst;
        model.buffer = 100ms;
        model.demand = mbps(0.2);
        model.run(3s);
        model.demand = model.link;
        model.follows_capacity = true;
        EXPECT_GT(model.run(7s).least_capacity / model.link, 0.7);
        const auto outcome = model.run(30s);
        EXPECT_GT(outcome.least_capacity / model.link, 0.72);
        EXPECT_LT(outcome.most_capacity / model.link, 0.92);
        EXPECT_LT(outcome.busiest_second / model.link, 1);
      }
    }
  }
}

TEST(UplinkCapacity, WithNoCapNoSecondHoldsMoreThan85PerCentOfALineThatIsWantedInFull) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    UplinkModel model(std::nullopt, 100, seed);
    model.link = mbps(20);
    model.run(3s);
    EXPECT_LT(model.run(20s).busiest_second / model.link, 0.85) << seed;
  }
}

TEST(UplinkCapacity, WhoeverTakesOverFromAColleagueKeepsItsProbesWithinWhatTheLineWas) {
  UplinkModel model{std::nullopt, 8};
  model.link = mbps(1);
  model.burst_bytes = 220'000;
  model.demand = mbps(0.05);
  model.uplink().adopt(model.now(), model.link);
  model.uplink().adopt(model.now(), mbps(0.1));
  EXPECT_LE(model.run(2s).busiest_second.kbps(), 1000);
  EXPECT_GT(model.run(6s).most_capacity.kbps(), 700);
}

TEST(UplinkCapacity, NorDoesItGoOnWithARoundFromBeforeItFollowedThatColleague) {
  UplinkCapacity uplink{std::nullopt, std::nullopt, 1};
  uplink.on_sent(Instant{}, 100);
  ASSERT_FALSE(uplink.poll_probe(Instant{}).empty());
  uplink.adopt(Instant{100ms}, mbps(1));
  uplink.on_probe_result(Instant{700ms}, std::vector<ProbeDatagram>(25, {350, 0}));
  // The round was for a guess of 3,500 kbit/s.
  const std::vector<size_t> sizes = uplink.poll_probe(Instant{20s});
  EXPECT_LE(std::accumulate(sizes.begin(), sizes.end(), 0.0), mbps(1).bytes_in(25ms));
}

TEST(UplinkCapacity, ANodeThatHasJustStartedTakesItsCapForUsedUntilThen) {
  const Rate cap = Rate::from_kbps(400);
  UplinkCapacity uplink{cap, std::nullopt, 1};
  Instant now{};
  for (; now < Instant{} + 300ms; now += 20ms) uplink.on_sent(now, 1000);
  EXPECT_TRUE(uplink.poll_probe(now, cap).empty());
  EXPECT_FALSE(uplink.poll_probe(now + 200ms, cap).empty());
}

TEST(UplinkCapacity, AnIdleBucketThatShrankUnseenIsNotOverrunOnceItIsNeeded) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    UplinkModel model(mbps(50), 20, seed);
    model.link = mbps(50);
    model.burst_bytes = 100'000;
    model.demand = mbps(1);
    model.run(12s);
    model.link = mbps(3);
    model.run(10s);
    model.demand = mbps(8);
    EXPECT_LT(model.run(5s).busiest_second / model.link, 1) << seed;
  }
}

TEST(UplinkCapacity, NorIsALineThatShrankToALittleOverItsLoad) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    UplinkModel model(mbps(100), 20, seed);
    model.link = mbps(100);
    model.demand = mbps(8);
    model.run(5s);
    model.link = mbps(16);
    model.run(10s);
    model.demand = mbps(80);
    EXPECT_LT(model.run(5s).busiest_second / model.link, 1) << seed;
  }
}

TEST(UplinkCapacity, APolicerThatDropsWithoutQueueingIsFoundByRealTraffic) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    UplinkModel model(mbps(20), 30, seed);
    model.link = mbps(8);
    model.burst_bytes = 30'000;
    model.buffer = 0ms;
    model.demand = mbps(16);
    model.run(10s);
    const auto outcome = model.run(60s);
    EXPECT_GT(outcome.least_capacity / model.link, 0.7) << seed;
    EXPECT_LT(outcome.busiest_second / model.link, 1.1) << seed;
  }
}

TEST(UplinkCapacity, AnIdleNodeDoesNotTakeItsOwnProbesForALoadThatAPolicerHasPassed) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    UplinkModel model(std::nullopt, 10, seed);
    model.link = mbps(2.7);
    model.burst_bytes = 200'000;
    model.buffer = 0ms;
    model.jitter = 20ms;
    model.demand = mbps(2.7 * 0.1);
    model.run(10s);
    EXPECT_LT(model.run(30s).most_capacity / model.link, 0.9) << seed;
  }
}

// The line is 20 Mbit/s for 10 s, thin for 20 s, and then back.
void expect_dip_is_followed(std::optional<Rate> cap, Duration buffer, Rate thin, Duration jitter) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    UplinkModel model(cap, 20, seed);
    model.link = mbps(20);
    model.buffer = buffer;
    model.jitter = jitter;
    model.demand = mbps(5);
    model.run(10s);
    const Rate before = model.uplink().capacity();
    model.link = thin;
    model.run(10s);
    EXPECT_LE(model.run(10s).busiest_second / thin, 1) << seed;
    model.link = mbps(20);
    model.run(15s);
    EXPECT_GT(model.uplink().capacity() / before, 0.5) << "stays low, seed " << seed;
  }
}

TEST(UplinkCapacity, TheTimeThatADatagramTakesOnATrickleIsNotAnothersQueue) {
  expect_dip_is_followed(std::nullopt, 10ms, mbps(0.3), 2ms);
}

TEST(UplinkCapacity, ALineThatIsBackIsFoundBehindAShallowBuffer) {
  expect_dip_is_followed(mbps(20), 5ms, mbps(2), 200us);
}

TEST(UplinkCapacity, DISABLED_EvenIfThatBufferNeverLetItBeMeasured) {
  expect_dip_is_followed(std::nullopt, 3ms, mbps(0.3), 2ms);
}

// Its own camera and speech want more than the line has carried for 12 s.
UplinkModel starved(double bucket_before, double bucket_since, uint64_t seed, int kbps = 300) {
  UplinkModel model{std::nullopt, 7, seed};
  model.link = Rate::from_kbps(20'000);
  model.buffer = 100ms;
  model.loss = 0;
  model.burst_bytes = bucket_before;
  model.demand = Rate::from_kbps(1500);
  model.uplink().reserve(Rate::from_kbps(500));
  model.run(15s);
  model.link = Rate::from_kbps(kbps);
  model.burst_bytes = bucket_since;
  model.run(12s);
  return model;
}

// A stall of the host can pass for a bucket.
TEST(UplinkCapacity, ABucketThatIsNotThereDoesNotKeepAStarvedLineLow) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    UplinkModel model = starved(40'000, 0, seed);
    model.link = Rate::from_kbps(20'000);
    model.run(3s);
    EXPECT_GT(model.uplink().capacity(), model.demand) << seed;
  }
}

TEST(UplinkCapacity, LookingForABetterLineDoesNotOverrunOneThatStaysStarved) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    for (const double bucket : {0, 4000, 16'000, 40'000}) {
      UplinkModel model = starved(bucket == 0 ? 40'000 : bucket, bucket, seed);
      EXPECT_LE(model.run(24s).busiest_second, model.link) << bucket << " bytes, seed " << seed;
    }
  }
}

TEST(UplinkCapacity, DISABLED_NorAThinnerOne) {
  for (uint64_t seed = 1; seed <= 96; ++seed) {
    for (const double bucket : {0, 4000, 16'000, 60'000}) {
      UplinkModel model = starved(bucket == 0 ? 40'000 : bucket, bucket, seed, 200);
      ASSERT_LE(model.run(24s).busiest_second, model.link) << bucket << " bytes, seed " << seed;
    }
  }
}

TEST(UplinkCapacity, DISABLED_NorDoesADeepBucketKeepItLow) {
  UplinkModel model = starved(16'000, 16'000, 1);
  model.link = Rate::from_kbps(20'000);
  model.run(10s);
  EXPECT_GT(model.uplink().capacity(), model.demand);
}

TEST(UplinkCapacity, AnotherCapIsNotBelievedAboveWhatTheLineWasFoundToCarry) {
  for (const double cap : {5, 20}) {
    UplinkModel model(mbps(10), 20);
    model.link = mbps(1);
    model.demand = mbps(4);
    model.run(15s);
    model.uplink().set_cap(mbps(cap));
    EXPECT_LE(model.run(5s).busiest_second / model.link, 1) << cap;
    model.link = mbps(20);
    model.run(4s);
    EXPECT_GT(model.uplink().capacity() / mbps(cap), 0.8) << cap;
  }
}

// An uplink that is told to carry 10 Mbit/s, and is sent 8 or half of a lower estimate. Tests set its losses.
struct LossyLine {
  LineEstimator line{{DelaySample::Direction::out, 14ms, 60ms, 0ms}, mbps(10)};
  Instant now{};
  int cuts = 0;

  void run(Duration time, int lost_out_of_16, int lost_in_of_16 = 0, Duration queued = {}) {
    for (const Instant end = now + time; now < end; now += 10ms) {
      const Rate load = line.is_draining() ? line.rate() * 0.5 : std::min(mbps(8), line.rate());
      line.on_datagram(now, static_cast<size_t>(load.bytes_in(10ms)));
      sample(DelaySample::Direction::out, lost_out_of_16, queued);
      sample(DelaySample::Direction::in, lost_in_of_16, {});
      cuts += line.update(now, line.rate()) == LineEstimator::Event::cut;
    }
  }

  void sample(DelaySample::Direction direction, int lost, Duration queued) {
    const Peer peer{static_cast<uint16_t>(now.time_since_epoch() / 10ms % 5)};
    line.on_sample(
        {direction, peer, now, queued, static_cast<uint16_t>(16 - lost), static_cast<uint16_t>(lost)});
  }
};

TEST(LineEstimator, HeavyLossBothWaysThatACutDoesNotLessenIsNoCongestion) {
  LossyLine path;
  path.run(5s, 8, 8);
  EXPECT_EQ(path.cuts, 1);
  EXPECT_EQ(path.line.rate(), mbps(10));
}

TEST(LineEstimator, ButAGuessIsNotPutBackAfterIt) {
  LossyLine path;
  path.line.guess(mbps(10));
  path.run(6s, 8, 8);
  EXPECT_LT(path.line.rate(), mbps(4));
}

TEST(LineEstimator, AnOverflowStillShowsBesideALossOfHalf) {
  LossyLine path;
  path.run(6s, 8, 8);
  path.run(3s, 12, 8);
  EXPECT_LT(path.line.rate(), mbps(5));
}

TEST(LineEstimator, ALossThatACutHasLessenedWasCongestionThoughSomeStays) {
  LossyLine path;
  path.run(200ms, 11, 0, 8ms);
  path.run(4s, 4);
  EXPECT_LT(path.line.rate(), mbps(4));
}

TEST(LineEstimator, LossBehindAShortQueueMustOutlastTwoCuts) {
  LossyLine path;
  path.run(1500ms, 4, 0, 8ms);
  EXPECT_EQ(path.cuts, 2);
  EXPECT_LT(path.line.rate(), mbps(4));
}

TEST(LineEstimator, LossThatIsReportedInBurstsStillLasts) {
  LossyLine path;
  for (int burst = 0; burst < 3; ++burst) {
    path.run(700ms, 8);
    path.run(300ms, 0);
  }
  EXPECT_GT(path.cuts, 0);
}

TEST(LineEstimator, HeavyLossCutsAGuessWithoutDelay) {
  LossyLine path;
  path.line.guess(mbps(10));
  path.run(700ms, 8);
  EXPECT_GT(path.cuts, 0);
}

TEST(LineEstimator, ACutBearsOutAProbeThatFoundLess) {
  LossyLine path;
  EXPECT_FALSE(path.line.on_probe(path.now, {mbps(1), 0.02}));
  path.run(100ms, 0, 0, 50ms);
  EXPECT_EQ(path.cuts, 1);
  EXPECT_LE(path.line.rate(), mbps(1));
}

TEST(LineEstimator, WhatABurstLosesIsNoCongestion) {
  LossyLine path;
  for (int burst = 0; burst < 100; ++burst) {
    path.line.expect_loss(path.now);
    path.run(50ms, 8);
  }
  EXPECT_EQ(path.cuts, 0);
}

TEST(LineEstimator, ProbesThatDisagreeRaiseItToTheLowerOfTwo) {
  LineEstimator line({DelaySample::Direction::out, 14ms, 60ms, 0ms}, mbps(3));
  EXPECT_FALSE(line.on_probe(Instant{}, {mbps(150), 0.01}));
  EXPECT_EQ(line.rate(), mbps(3));
  EXPECT_TRUE(line.on_probe(Instant{}, {mbps(80), 0.01}));
  EXPECT_EQ(line.rate(), mbps(80));
}

TEST(UplinkCapacity, ARememberedLineIsUsedAtOnce) {
  EXPECT_EQ(UplinkCapacity(std::nullopt, mbps(20), 1).capacity(), mbps(17));
  EXPECT_EQ(UplinkCapacity(mbps(5), mbps(20), 1).capacity(), mbps(5));
}

TEST(UplinkCapacity, ACapIsNotBelievedAgainAboveWhatTheLineIsRememberedToCarry) {
  EXPECT_LT(UplinkCapacity(mbps(10), mbps(0.3), 1).pace(), mbps(0.3));
}

TEST(UplinkCapacity, ARememberedThinLineIsLeftBehindHoweverLateTheFirstProbeComes) {
  for (const double remembered : {0.15, 0.25}) {
    for (const Duration buffer : {3ms, 5ms, 50ms}) {
      for (uint64_t seed = 1; seed <= 10; ++seed) {
        UplinkModel model(mbps(10), 3, seed, mbps(remembered));
        model.link = mbps(20);
        model.buffer = buffer;
        model.burst_bytes = 3000;
        model.loss = 0;
        model.jitter = 100us;
        model.demand = mbps(1.5);
        model.uplink().on_sent(model.now() - 20s, 100);  // a knock at an old door
        model.run(8s);
        EXPECT_GT(model.uplink().capacity().kbps(), 2000)
            << remembered << " Mbit/s, " << to_ms(buffer) << " ms, seed " << seed;
      }
    }
  }
}

TEST(UplinkCapacity, StallsNeverCutTheEstimate) {
  for (const double demand : {0.3, 3.0, 14.0}) {
    UplinkModel model(std::nullopt, 30);
    model.link = mbps(20);
    model.demand = mbps(demand);
    model.run(5s);
    for (int stall = 0; stall < 100; ++stall) {
      model.stalled_until = model.now() + 50ms + 1ms * stall;
      ASSERT_GT(model.run(710ms).least_pace, mbps(15)) << demand << " Mbit/s, stall " << stall;
    }
  }
}

TEST(UplinkCapacity, ATransferGetsMostOfTheLineAndTheCameraKeepsItsShare) {
  for (const Duration buffer : {50ms, 100ms, 200ms}) {
    for (uint64_t seed = 1; seed <= 20; ++seed) {
      SCOPED_TRACE(testing::Message() << to_ms(buffer) << " ms, seed " << seed);
      UplinkModel model(std::nullopt, 30, seed);
      model.link = mbps(15);
      model.buffer = buffer;
      model.follows_capacity = true;
      model.uplink().reserve(mbps(1.8));
      model.run(5s);
      model.transfer = true;
      EXPECT_GE(model.run(3s).least_capacity.kbps(), 1800);
      const auto beside = model.run(25s);
      EXPECT_GT(beside.transferred / model.link, 0.7);
      EXPECT_GE(beside.least_pace.kbps(), 1800);
      model.transfer = false;
      model.run(7s);
      EXPECT_GT(model.uplink().capacity() / model.link, 0.75);
    }
  }
}

TEST(UplinkCapacity, WhenALowCapIsLiftedTheLineIsFoundWithinSeconds) {
  for (const double link : {1, 20, 1000}) {
    for (uint64_t seed = 1; seed <= 4; ++seed) {
      UplinkModel model(mbps(3), 1, seed);
      model.link = mbps(link);
      model.follows_capacity = true;
      model.demand = mbps(0.5);
      model.run(12s);
      model.uplink().set_cap(mbps(0.1));
      model.run(5s);
      model.uplink().set_cap(std::nullopt);
      model.run(10s);
      const UplinkModel::Outcome outcome = model.run(2s);
      EXPECT_GT(outcome.least_capacity, std::min(model.link, mbps(300)) * 0.6) << link << ' ' << seed;
      EXPECT_LT(outcome.most_capacity, model.link) << link << ' ' << seed;
    }
  }
}

TEST(UplinkCapacity, ALowerCapHoldsAtOnce) {
  UplinkModel model(mbps(75), 100);
  model.run(2s);
  model.uplink().set_cap(mbps(10));
  EXPECT_EQ(model.uplink().capacity(), mbps(10));
}

}  // namespace
}  // namespace tidemesh
