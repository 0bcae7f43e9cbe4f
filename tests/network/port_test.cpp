#include "network/port.h"

#include <gtest/gtest.h>

#include <bit>
#include <set>

#include "network/stranger.h"

namespace tidemesh::lab {
namespace {

// 972 bytes make a 1,000-byte packet: 1 ms on the 8 Mbit/s uplink and 0.1 ms on the 80 Mbit/s downlink.
constexpr size_t kSize = 972;

class NetworkTest : public testing::Test {
 protected:
  NetworkTest() { scenario.network.rtt = {{4ms, 40ms}, {40ms, 4ms}}; }

  void connect(std::initializer_list<Nat> nats) {
    const LinkSpec link{Rate::from_kbps(8'000), Rate::from_kbps(80'000), 5ms, 0ms, 100ms};
    for (const Nat nat : nats) {
      cast.peers.push_back({.region = cast.peers.empty() ? 0u : 1u, .link = link, .nat = nat});
    }
    for (PeerIndex peer = 0; peer < cast.peers.size(); ++peer) ports.emplace_back(scenario, cast, peer);
  }

  void change_link(PeerIndex peer, auto change) {
    LinkSpec link = ports[peer].link();
    change(link);
    ports[peer].set_link(0s, link);
  }

  std::optional<Duration> send(Duration now, PeerIndex from, const Address& to) {
    std::optional<Duration> arrival;
    for (const Envelope& envelope : ports[from].send(now, to, kSize)) {
      payload.assign(kSize, 0);
      seen_from = envelope.from;
      arrival = ports[envelope.receiver].receive(envelope, payload);
    }
    return arrival;
  }
  std::optional<Duration> send(Duration now, PeerIndex from, PeerIndex to) {
    return send(now, from, ports[to].outside());
  }

  struct Losses {
    double share;
    double mean_run;
  };
  Losses measure_losses(Duration gap) {
    constexpr int kCount = 400'000;
    double lost = 0, runs = 0;
    bool in_run = false;
    for (int i = 0; i < kCount; ++i) {
      const bool is_lost = !send(gap * i, 0, 1);
      lost += is_lost;
      runs += is_lost && !in_run;
      in_run = is_lost;
    }
    return {lost / kCount, lost / runs};
  }

  Scenario scenario;
  Cast cast;
  std::vector<Port> ports;
  Bytes payload;
  Address seen_from;
};

TEST_F(NetworkTest, DelayIsBothLastMilesHalfTheRoundTripAndTheTimeOnBothLinks) {
  connect({Nat::none, Nat::none, Nat::none});
  EXPECT_EQ(send(0s, 0, 1), 5ms + 20ms + 5ms + 1100us);
  EXPECT_EQ(send(0s, 1, 2), 5ms + 2ms + 5ms + 1100us);
}

TEST_F(NetworkTest, AsymmetrySlowsOnlyTheWayOut) {
  connect({Nat::none, Nat::none});
  change_link(0, [](LinkSpec& link) { link.asymmetry = 7ms; });
  EXPECT_EQ(send(0s, 0, 1), 38100us);
  EXPECT_EQ(send(0s, 1, 0), 31100us);
}

TEST_F(NetworkTest, ABurstQueuesOnTheUplinkAndItsTailIsDropped) {
  connect({Nat::none, Nat::none});
  for (int i = 0; i <= 100; ++i) EXPECT_EQ(send(0s, 0, 1), 31100us + 1ms * i);
  EXPECT_FALSE(send(0s, 0, 1));
  EXPECT_EQ(send(1s, 0, 1), 1s + 31100us);
}

TEST_F(NetworkTest, SendersShareAShortDownlink) {
  connect({Nat::none, Nat::none, Nat::none});
  change_link(0, [](LinkSpec& link) { link.down = Rate::from_kbps(4'000); });
  int delivered = 0;
  for (Duration now{}; now < 10s; now += 2ms) delivered += !!send(now, 1, 0) + !!send(now, 2, 0);
  EXPECT_NEAR(delivered, 5'000 + 50, 2);  // ten seconds of the link, and one buffer
}

TEST_F(NetworkTest, JitterIsUniformAndLetsDatagramsPassEachOther) {
  scenario.network.jitter = 4ms;
  connect({Nat::none, Nat::none});
  Duration total{}, previous{};
  int overtaken = 0;
  for (Duration now{}; now < 20s; now += 2ms) {
    const Duration due = ports[0].send(now, ports[1].outside(), kSize).envelopes[0].due;
    const Duration extra = due - now - 26ms;
    ASSERT_TRUE(extra >= 0ms && extra <= 4ms);
    total += extra;
    overtaken += due < std::exchange(previous, due);
  }
  EXPECT_NEAR(to_ms(total) / 10'000, 2, 0.05);
  EXPECT_NEAR(overtaken, 10'000 / 8, 120);
}

TEST(GroupJitter, HasAHeavyTailBothWaysAndSparesOtherPairs) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 20
network = { regions = ["a"], rtt_ms = [[0]] }
group = [
  { name = "wifi", count = 1, up_kbps = 1e6, down_kbps = 1e6, access_ms = 0, jitter_ms = 2 },
  { name = "wired", count = 2, up_kbps = 1e6, down_kbps = 1e6, access_ms = 0 },
]
)")
                                .value();
  const Cast cast = draw_cast(scenario).value();
  const auto sorted_delays_ms = [&](PeerIndex from, PeerIndex to) {
    Port sender{scenario, cast, from};
    const Port receiver{scenario, cast, to};
    std::vector<double> delays;
    for (Duration now{}; now < 20s; now += 200us)
      delays.push_back(to_ms(sender.send(now, receiver.outside(), 1).envelopes[0].due - now));
    std::ranges::sort(delays);
    return delays;
  };
  for (const std::vector<double>& delays : {sorted_delays_ms(0, 1), sorted_delays_ms(1, 0)}) {
    EXPECT_NEAR(delays[50'000], 0.83, 0.05);
    EXPECT_NEAR(delays[99'000], 18, 1.5);
    EXPECT_LT(delays.back(), 200.1);
  }
  EXPECT_LT(sorted_delays_ms(1, 2).back(), 0.1);
}

TEST_F(NetworkTest, IndependentLossesOfThePathAndBothLinksMultiply) {
  scenario.network.loss = 0.02;
  connect({Nat::none, Nat::none});
  change_link(0, [](LinkSpec& link) { link.loss = 0.03; });
  change_link(1, [](LinkSpec& link) { link.loss = 0.05; });
  const Losses losses = measure_losses(2ms);
  EXPECT_NEAR(losses.share, 1 - 0.98 * 0.97 * 0.95, 0.002);
  EXPECT_NEAR(losses.mean_run, 1 / (1 - losses.share), 0.01);
}

TEST_F(NetworkTest, LossesComeInRunsOfTheGivenMeanLength) {
  scenario.network.loss = 0.05;
  scenario.network.loss_burst = 4;
  connect({Nat::none, Nat::none});
  const Losses losses = measure_losses(2ms);
  EXPECT_NEAR(losses.share, 0.05, 0.003);
  EXPECT_NEAR(losses.mean_run, 4, 0.15);
}

TEST_F(NetworkTest, AQuietPathForgetsItsRunOfLosses) {
  scenario.network.loss = 0.05;
  scenario.network.loss_burst = 4;
  connect({Nat::none, Nat::none});
  const Losses losses = measure_losses(100ms);
  EXPECT_NEAR(losses.share, 0.05, 0.002);
  EXPECT_NEAR(losses.mean_run, 1 / 0.95, 0.01);
}

TEST_F(NetworkTest, SomeDatagramsComeTwiceAndSomeWithOneBitFlipped) {
  scenario.network.duplicate = 0.1;
  scenario.network.corrupt = 0.2;
  connect({Nat::none, Nat::none});
  int copies = 0, corrupted = 0;
  for (Duration now{}; now < 20s; now += 2ms) {
    for (const Envelope& envelope : ports[0].send(now, ports[1].outside(), 1)) {
      uint8_t byte = 0;
      ASSERT_TRUE(ports[1].receive(envelope, {&byte, 1}));
      ASSERT_LE(std::popcount(byte), 1);
      ++copies;
      corrupted += byte != 0;
    }
  }
  EXPECT_NEAR(copies, 11'000, 120);
  EXPECT_NEAR(corrupted, 2'200, 160);
}

TEST_F(NetworkTest, AConeNatLetsInOnlyThoseItSentToInTheLastThirtySeconds) {
  connect({Nat::none, Nat::cone, Nat::none});
  EXPECT_FALSE(send(0s, 0, 1));
  EXPECT_TRUE(send(1s, 1, 0));
  EXPECT_EQ(seen_from, ports[1].outside());
  EXPECT_FALSE(send(2s, 2, 1));
  EXPECT_TRUE(send(30s, 0, 1));
  EXPECT_TRUE(send(59s, 0, 1));
  EXPECT_FALSE(send(90s, 0, 1));
}

TEST_F(NetworkTest, TwoConeNatsOpenOnceBothHaveSent) {
  connect({Nat::cone, Nat::cone});
  EXPECT_FALSE(send(0s, 0, 1));
  EXPECT_TRUE(send(1s, 1, 0));
  EXPECT_TRUE(send(2s, 0, 1));
}

TEST_F(NetworkTest, ASymmetricNatShowsEachDestinationAnotherPort) {
  connect({Nat::symmetric, Nat::none, Nat::none});
  ASSERT_TRUE(send(0s, 0, 1));
  const Address seen_by_one = seen_from;
  ASSERT_TRUE(send(0s, 0, 2));
  const Address seen_by_two = seen_from;
  EXPECT_NE(seen_by_one, seen_by_two);
  EXPECT_TRUE(send(1s, 1, seen_by_one));
  EXPECT_TRUE(send(1s, 2, seen_by_two));
  EXPECT_FALSE(send(1s, 2, seen_by_one));
  ASSERT_TRUE(send(40s, 0, 1));
  EXPECT_NE(seen_from, seen_by_one);
}

TEST_F(NetworkTest, ASymmetricNatNeverReachesAnotherNatEvenByGuessingThePort) {
  connect({Nat::symmetric, Nat::cone});
  Address guess = ports[0].outside();
  ++guess.port;
  for (Duration now{}; now < 3s; now += 1s) {
    EXPECT_FALSE(send(now, 1, guess));
    EXPECT_FALSE(send(now, 0, 1));
  }
}

TEST_F(NetworkTest, ACutLosesOneDirectionUntilItHeals) {
  connect({Nat::none, Nat::none, Nat::none});
  ports[0].cut_off(std::array<PeerIndex, 1>{1});
  EXPECT_FALSE(send(0s, 0, 1));
  EXPECT_TRUE(send(0s, 0, 2));
  EXPECT_TRUE(send(0s, 1, 0));
  ports[0].cut_off({});
  EXPECT_TRUE(send(1s, 0, 1));
}

TEST_F(NetworkTest, APeerThatMovesLeavesItsAddressAndItsMappingsBehind) {
  connect({Nat::none, Nat::cone});
  ASSERT_TRUE(send(0s, 1, 0));
  const Address old_address = seen_from;
  ports[1].move(1);
  EXPECT_FALSE(send(1s, 0, 1));
  ASSERT_TRUE(send(2s, 1, 0));
  EXPECT_NE(seen_from, old_address);
  EXPECT_TRUE(send(3s, 0, seen_from));
  EXPECT_FALSE(send(3s, 0, old_address));
}

TEST_F(NetworkTest, NobodyReachesAnInsideAddress) {
  connect({Nat::none, Nat::none});
  EXPECT_FALSE(send(0s, 0, AddressPlan{}.inside(1)));
  EXPECT_FALSE(send(0s, 0, AddressPlan{}.outside(2)));
  EXPECT_EQ(peer_bound_at(AddressPlan{}.inside(700)), 700u);
}

TEST_F(NetworkTest, AStrangerSendsNoiseAndCutAlteredAndReplayedCopiesAtItsRate) {
  connect({Nat::none, Nat::none});
  Stranger stranger(1, 1);
  stranger.set_rate(2s, 500);
  const Bytes real(100, 7);
  stranger.overhear(ports[0].send(0s, ports[1].outside(), real.size()).envelopes[0], real);

  std::set<std::string> kinds;
  int sent = 0;
  for (Bytes forged; stranger.next_due() < 4s; ++sent) {
    stranger.forge(ports[1].outside(), forged);
    const auto intact = static_cast<size_t>(std::ranges::count(forged, 7));
    kinds.insert(forged == real            ? "replayed"
                 : intact == forged.size() ? "cut"
                 : intact == 99            ? "altered"
                                           : "noise");
  }
  EXPECT_EQ(sent, 1'000);
  EXPECT_EQ(kinds.size(), 4u);
  stranger.set_rate(4s, 0);
  EXPECT_EQ(stranger.next_due(), Duration::max());
}

}  // namespace
}  // namespace tidemesh::lab
