#include <gtest/gtest.h>

#include <deque>

#include "network/port.h"

namespace tidemesh::lab {
namespace {

// A 1,000-byte packet: 1 ms on an uplink.
constexpr size_t kSize = 972;
constexpr PeerIndex kOutsider = 0;

class RealLines : public testing::Test {
 protected:
  // Peers 1 to 4 are of a group with these keys.
  void connect(std::string_view keys) {
    scenario = parse_scenario(fmt::format(R"(
      duration_s = 1000
      network = {{ regions = ["town"], rtt_ms = [[10]] }}
      group = [{{ name = "outsider", count = 1, up_kbps = 1e6, down_kbps = 1e9 }},
               {{ name = "office", count = 4, up_kbps = 8000, down_kbps = 8000, {} }}])",
                                          keys))
                   .value();
    cast = draw_cast(scenario).value();
    for (PeerIndex peer = 0; peer < cast.peers.size(); ++peer) {
      const PeerIndex first = cast.first_on_line_of(peer);
      ports.emplace_back(scenario, cast, peer, AddressPlan{}, first == peer ? nullptr : &ports[first]);
    }
  }

  // How long it took.
  std::optional<Duration> send(Duration now, PeerIndex from, const Address& to, size_t size = kSize) {
    Bytes payload(size);
    for (const Envelope& envelope : ports[from].send(ports[from].on_air_at(now), to, size)) {
      last = envelope;
      if (const auto arrival = ports[envelope.receiver].receive(envelope, payload)) return *arrival - now;
    }
    return std::nullopt;
  }
  std::optional<Duration> send_out(Duration now, PeerIndex from, size_t size = kSize) {
    return send(now, from, ports[kOutsider].outside(), size);
  }

  Scenario scenario;
  Cast cast;
  std::deque<Port> ports;
  Envelope last;
};

TEST_F(RealLines, ClumpsHideTheGapsOfAFullLineAndLoseNothing) {
  connect("clump_ms = 4");
  std::vector<Duration> arrivals;
  for (int i = 0; i < 40; ++i) arrivals.push_back(send(1s, kOutsider, ports[1].outside()).value());
  int clumps = 1;
  for (size_t i = 1; i < arrivals.size(); ++i) {
    const Duration gap = arrivals[i] - arrivals[i - 1];
    EXPECT_TRUE((gap > 0us && gap < 10us) || gap > 3900us) << gap.count();
    clumps += gap > 1ms;
  }
  EXPECT_NEAR(clumps, 10, 1);
  EXPECT_GE(arrivals.back(), 45ms);
  EXPECT_LT(arrivals.back(), 50ms);
}

TEST_F(RealLines, ColleaguesQueueBehindEachOtherAndShowOneAddress) {
  connect("site = 4, nat = 'cone'");
  const Duration first = send_out(0s, 1).value();
  const Address seen = last.from;
  EXPECT_NEAR(to_ms(send_out(0s, 2).value() - first), 1, 0.01);
  EXPECT_TRUE(last.from.has_ip_of(seen));
  EXPECT_NE(last.from.port, seen.port);
}

TEST_F(RealLines, AnswersFindEachColleagueBehindASymmetricNat) {
  connect("site = 4, nat = 'symmetric'");
  for (PeerIndex peer = 1; peer <= 4; ++peer) {
    ASSERT_TRUE(send_out(0s, peer));
    ASSERT_TRUE(send(1s, kOutsider, Address{last.from}));
    EXPECT_EQ(last.receiver, peer);
  }
}

TEST_F(RealLines, OnlyColleaguesReachALanAddressAndTheNatDoesNotLoopBack) {
  connect("site = 2, nat = 'none'");
  EXPECT_NEAR(to_ms(send(0s, 1, ports[2].own_address()).value()), 0.3, 0.02);
  EXPECT_EQ(last.from, ports[1].own_address());
  EXPECT_FALSE(ports[1].leaves_site(ports[2].own_address()));
  EXPECT_FALSE(send(0s, 1, ports[2].outside()));
  EXPECT_FALSE(send(0s, 3, ports[2].own_address()));
  EXPECT_TRUE(send(0s, 3, ports[2].outside()));
}

TEST_F(RealLines, ATokenBucketPassesItsDepthAtOnceAndThenKeepsItsRate) {
  connect("burst_kb = 20");
  const Duration first = send_out(0s, 1).value();
  for (int i = 1; i < 20; ++i) EXPECT_NEAR(to_ms(send_out(0s, 1).value() - first), 0, 0.01);
  EXPECT_NEAR(to_ms(send_out(0s, 1).value() - first), 1, 0.01);
}

TEST_F(RealLines, PacketsOverTheMtuVanishBothWays) {
  connect("mtu = 1280");
  EXPECT_TRUE(send_out(0s, 1, 1252));
  EXPECT_FALSE(send_out(0s, 1, 1253));
  EXPECT_TRUE(send(0s, kOutsider, ports[1].outside(), 1252));
  EXPECT_FALSE(send(0s, kOutsider, ports[1].outside(), 1253));
}

TEST_F(RealLines, ALinkLosesInRuns) {
  connect("loss = 0.05, loss_burst = 4");
  double lost = 0, runs = 0;
  bool in_run = false;
  for (Duration at{}; at < 400s; at += 2ms) {
    const bool is_lost = !send_out(at, 1);
    lost += is_lost;
    runs += is_lost && !in_run;
    in_run = is_lost;
  }
  EXPECT_NEAR(lost / 200'000, 0.05, 0.005);
  EXPECT_NEAR(lost / runs, 4, 0.3);
}

TEST_F(RealLines, WifiHoldsBothWaysAndLosesNothing) {
  connect("stall_ms = 80, stall_every_s = 1");
  double held_out = 0, held_in = 0;
  for (Duration at{}; at < 1000s; at += 10ms) {
    const Duration out = send_out(at, 1).value();
    const Duration in = send(at, kOutsider, ports[1].outside()).value();
    ASSERT_LT(std::max(out, in), 87ms);
    held_out += out > 7ms;
    held_in += in > 7ms;
  }
  EXPECT_NEAR(held_out / 100'000, 0.04, 0.008);
  EXPECT_NEAR(held_in / 100'000, 0.04, 0.008);
}

TEST_F(RealLines, ATransferKeepsTheQueueMostlyFullUntilItEnds) {
  connect("buffer_ms = 100");
  LinkSpec link = ports[1].link();
  link.bulk_up = 1;
  ports[1].set_link(0s, link);
  std::vector<Duration> delays;
  for (Duration at = 5s; at < 65s; at += 20ms) {
    if (const auto delay = send_out(at, 1)) delays.push_back(*delay - 6ms);
  }
  EXPECT_GT(delays.size(), 2850u);
  // Cubic falls back to 70% of the 130 ms in flight, of which 30 are not in the queue.
  EXPECT_NEAR(to_ms(std::ranges::min(delays)), 55, 20);
  EXPECT_NEAR(to_ms(std::ranges::max(delays)), 100, 2);
  EXPECT_LT(send(65s, kOutsider, ports[1].outside()).value(), 7ms);
  ports[1].set_link(65s, cast.peers[1].link);
  EXPECT_LT(send_out(66s, 1).value(), 7ms);
}

}  // namespace
}  // namespace tidemesh::lab
