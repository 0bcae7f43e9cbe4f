#include <gtest/gtest.h>

#include "mesh/network.h"

namespace tidemesh::test {
namespace {

// Hosts 0 and 1 have wrong clocks, and are among a few others.
struct Clocks : testing::TestWithParam<bool> {
  void start(double drift, size_t others = 4) {
    network.add({.clock_offset = -900s, .drift = drift});
    network.add({.region = 2, .access = 8ms, .clock_offset = 40'000h, .drift = -drift});
    for (size_t i = 0; i < others; ++i) network.add({.region = 1});
    network[0].wants = {1};
    network[0].talks = GetParam();
  }

  // Checks all along that neither end claims more than it knows. Returns the greatest uncertainty claimed.
  Duration run_honestly(Duration duration, size_t other = 1) {
    Duration most{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      network.run_for(10ms);
      for (const auto& [a, b] : {std::pair<size_t, size_t>{0, other}, {other, 0}}) {
        const LinkView link = network.link(a, b);
        if (!link.up || network[a].paused) continue;
        const Duration error = abs(network.clock(a) - network.clock(b) - link.clock.offset);
        if (error > link.clock.uncertainty + kAllowance) {
          ADD_FAILURE() << "after " << to_ms(elapsed) << " ms host " << a << " is " << to_ms(error)
                        << " ms out, and admits to " << to_ms(link.clock.uncertainty);
          return most;
        }
        most = std::max(most, link.clock.uncertainty);
      }
    }
    return most;
  }

  // A link that has seen few datagrams cannot rule out that all of them met the same jitter.
  static constexpr Duration kAllowance = 500us;
  static constexpr Duration kBaseRtt = 2 * (3ms + 2ms + 20ms + 8ms);
  Network network;
};

TEST_P(Clocks, AgreeToAMillisecondWithinSeconds) {
  start(50e-6);
  run_honestly(8s);
  EXPECT_LT(run_honestly(30s), 1500us);
  EXPECT_NEAR(to_ms(network.link(0, 1).base_rtt), to_ms(kBaseRtt), 0.8);
}

TEST(NewLinks, AreSoonSureOfTheirClocksIfOlderOnesAreCalm) {
  Network network;
  network.loss = 0;
  const size_t far = network.add({.region = 2});
  for (size_t i = 0; i < 60; ++i) network.add({.region = i % 2 * 2});
  network.run_for(6s);
  std::vector<Duration> waits;
  for (size_t near = 1; near < network.size(); near += 2) {
    if (network.link(near, far).up) continue;
    network[near].wants = {far};
    network[far].wants.insert(near);
    network[near].talks = network[far].talks = true;
    network.run_until([&] { return network.link(near, far).up; }, 2s);
    waits.push_back(network.run_until([&] { return network.link(near, far).clock.uncertainty < 10ms; }, 2s));
    const ClockInterval clock = network.link(near, far).clock;
    EXPECT_LE(abs(network.clock(near) - network.clock(far) - clock.offset), clock.uncertainty);
  }
  ASSERT_GE(waits.size(), 10u);
  std::ranges::sort(waits);
  EXPECT_LT(waits[waits.size() / 2], 300ms);
}

TEST_P(Clocks, FollowTheWorstDriftPastTheWrapOfTheirStamps) {
  start(1000e-6, 0);
  run_honestly(10s);
  EXPECT_LT(run_honestly(290s), 1500us);
}

TEST_P(Clocks, StayHonestUnderHeavyJitterAndLoss) {
  network.jitter = 20ms;
  network.loss = 0.1;
  start(200e-6);
  run_honestly(20s);
  EXPECT_LT(run_honestly(20s), 6ms);
}

TEST_P(Clocks, AreNotMovedWhenOneOfTwoEqualQueuesDrainsSlowly) {
  start(50e-6);
  run_honestly(15s);
  network[0].down_queue = network[1].down_queue = 80ms;
  run_honestly(5s);
  for (; network[0].down_queue > 0ms; network[0].down_queue -= 2ms) {
    network.run_for(200ms);
    const Duration truth = network.clock(0) - network.clock(1);
    ASSERT_LT(std::chrono::abs(network.link(0, 1).clock.offset - truth), 5ms);
  }
}

// The link between those two seems only to have grown longer, and must not tell the others that nothing
// waits.
TEST_P(Clocks, AreNotMovedByEqualQueuesAtTwoHosts) {
  start(50e-6);
  run_honestly(20s, 2);
  network[0].down_queue = network[1].down_queue = 130ms;
  network.run_for(5s);
  const size_t newcomer = network.add({});
  network[0].wants.insert(newcomer);
  run_honestly(30s, newcomer);
  EXPECT_TRUE(network.link(0, newcomer).up);
}

TEST_P(Clocks, AreNotMovedByAQueueThatStandsForHalfAMinute) {
  start(1000e-6);
  run_honestly(15s);
  network[0].up_queue = 500ms;
  EXPECT_LT(run_honestly(30s), 4ms);
  network[0].up_queue = 0ms;
  network[0].down_queue = 40ms;
  EXPECT_LT(run_honestly(20s), 4ms);
}

TEST_P(Clocks, AreNotMovedByLikeQueuesBothWaysThatDrainApart) {
  start(50e-6);
  run_honestly(10s);
  network[0].up_queue = network[0].down_queue = 100ms;
  run_honestly(8s);
  network[0].down_queue = 0ms;
  run_honestly(8s);
  network[0].up_queue = 0ms;
  run_honestly(3s);
  EXPECT_LT(run_honestly(3s), 2ms);
}

TEST_P(Clocks, AdmitToAQueueThatStoodBeforeTheLinkOpened) {
  start(50e-6);
  network.run_for(5s);
  network[0].up_queue = 300ms;
  network.run_for(3s);
  const size_t newcomer = network.add({.clock_offset = 5s});
  network[newcomer].wants = {0};
  network[newcomer].talks = GetParam();
  EXPECT_GT(run_honestly(15s, newcomer), 100ms);
  network[0].up_queue = 0ms;
  run_honestly(6s, newcomer);
  EXPECT_LT(run_honestly(3s, newcomer), 2ms);
}

TEST_P(Clocks, AdmitToAFloodThatFilledTheDownlinkBeforeTheNodeStarted) {
  start(50e-6);
  network.run_for(3s);
  network.loss = 0.1;
  const size_t newcomer = network.add({.clock_offset = 5s});
  network[newcomer].down_queue = 100ms;
  network[newcomer].wants = {0};
  network[newcomer].talks = GetParam();
  for (int i = 0; i < 10'000; ++i)
    network.inject({Address::v4(1, 1), network[newcomer].address, Bytes(99, 0xee)}, i * 1ms);
  EXPECT_GT(run_honestly(10s, newcomer), 40ms);
}

TEST_P(Clocks, ALongerLastMileShowsInTheRoundTripAndThenInItsBase) {
  start(50e-6);
  run_honestly(10s);
  network[1].spec.access += 20ms;
  run_honestly(GetParam() ? 4s : 5s);
  EXPECT_NEAR(to_ms(network.link(0, 1).rtt), to_ms(kBaseRtt) + 42, 4);
  EXPECT_NEAR(to_ms(network.link(0, 1).base_rtt), to_ms(kBaseRtt) + 40, 3);
  EXPECT_LT(run_honestly(5s), 3ms);
  network[1].spec.access -= 20ms;
  run_honestly(1500ms);
  EXPECT_NEAR(to_ms(network.link(0, 1).base_rtt), to_ms(kBaseRtt), 3);
}

TEST_P(Clocks, StayHonestWhenTheLastMileShortens) {
  start(50e-6);
  network[1].spec.access += 30ms;
  run_honestly(10s);
  network[1].spec.access -= 30ms;
  run_honestly(6s);
  EXPECT_LT(run_honestly(3s), 2ms);
}

TEST_P(Clocks, StayHonestWhenTheLastMileShortensOnlyForAMoment) {
  start(50e-6);
  network[1].spec.access += 30ms;
  run_honestly(10s);
  for (Duration moment = 20ms; moment < 200ms; moment += 13ms) {
    network[1].spec.access -= 30ms;
    run_honestly(moment);
    network[1].spec.access += 30ms;
    run_honestly(5s);
  }
  EXPECT_LT(run_honestly(1s), 3ms);
}

TEST_P(Clocks, StayHonestWhenTheLastMileShortensWhileAQueueHidesOneWay) {
  start(50e-6);
  network[1].spec.access += 30ms;
  run_honestly(10s);
  network[1].up_queue = 400ms;
  run_honestly(500ms);
  network[1].spec.access -= 30ms;
  run_honestly(900ms);
  network[1].spec.access += 30ms;
  run_honestly(500ms);
  network[1].up_queue = 0ms;
  run_honestly(10s);
  EXPECT_LT(run_honestly(3s), 3ms);
}

TEST_P(Clocks, StayHonestWhileTheLastMileKeepsChanging) {
  start(50e-6);
  run_honestly(3s);
  for (int change = 0; change < 30; ++change) {
    network[1].spec.access -= 7ms;
    run_honestly(change % 2 == 0 ? 60ms : 700ms);
    network[1].spec.access += 7ms;
    run_honestly(1900ms);
  }
}

TEST_P(Clocks, OutlastAPause) {
  start(1000e-6);
  run_honestly(3s);
  for (const Duration pause : {500ms, 5000ms, 20'000ms}) {
    network[1].paused = true;
    run_honestly(pause);
    network.resume(1);
    run_honestly(1s);
    EXPECT_TRUE(network.link(0, 1).up && network.link(1, 0).up) << to_ms(pause);
  }
}

TEST_P(Clocks, AreLearntAfreshWhenASuspendStoppedOne) {
  start(50e-6);
  run_honestly(5s);
  network[1].spec.clock_offset -= 3s;
  network.run_for(5s);
  run_honestly(5s);
  EXPECT_TRUE(network.link(0, 1).up && network.link(1, 0).up);
  EXPECT_LT(run_honestly(3s), 2ms);
}

TEST_P(Clocks, TellWhichWayTheQueueIs) {
  start(1000e-6);
  network.run_for(15s);
  network[0].up_queue = 30ms;
  network.run_for(5s);
  network[0].keeps_samples = true;
  network.run_for(2s);
  ASSERT_GT(network[0].samples.size(), 20u);
  for (const DelaySample& sample : network[0].samples) {
    EXPECT_NEAR(to_ms(sample.queued), sample.direction == DelaySample::Direction::out ? 30 : 0, 2.5);
  }
}

TEST_P(Clocks, DoNotTakeWhatSetOutBeforeALastMileShortenedForAQueue) {
  start(50e-6);
  network.run_for(10s);
  network[0].spec.access += 45ms;
  network.run_for(10s);
  network[0].keeps_samples = true;
  network[0].spec.access -= 45ms;
  network.run_for(3s);
  ASSERT_FALSE(network[0].samples.empty());
  for (const DelaySample& sample : network[0].samples) {
    if (sample.direction == DelaySample::Direction::out) {
      EXPECT_LT(sample.queued, 10ms);
    }
  }
}

// How soon depends on the luck of the newcomer's probes.
TEST(ALinkBehindAnUpload, HalvesItsDoubtWithinSeconds) {
  constexpr int kSeeds = 12;
  Duration total{};
  for (int seed = 1; seed <= kSeeds; ++seed) {
    Network network(seed);
    for (size_t host = 0; host < 6; ++host) network.add({});
    network[0].wants = {1, 2, 3, 4, 5};
    network.run_for(5s);
    network[0].up_queue = 300ms;
    network.run_for(3s);
    const size_t newcomer = network.add({.clock_offset = 5s});
    network[0].wants.insert(newcomer);
    network.run_for(2s);
    Duration waited = 2s;
    for (; network.link(0, newcomer).clock.uncertainty >= 100ms; waited += 100ms) {
      ASSERT_LT(waited, 6s) << seed;
      network.run_for(100ms);
    }
    total += waited;
  }
  EXPECT_LT(total / kSeeds, 4700ms);
}

INSTANTIATE_TEST_SUITE_P(OnALink, Clocks, testing::Bool(),
                         [](const auto& busy) { return busy.param ? "Busy" : "Idle"; });

}  // namespace
}  // namespace tidemesh::test
