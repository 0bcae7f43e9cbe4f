#include "fleet/switch.h"

#include <gtest/gtest.h>
#include <poll.h>

namespace tidemesh::lab {
namespace {

constexpr PeerIndex kOpen = 0, kCone = 60, kSymmetric = 61;
constexpr std::string_view kScenario = R"(
duration_s = 10
network = { regions = ["a"], rtt_ms = [[20]] }
group = [{ name = "open", count = 60, up_kbps = 1e5, down_kbps = 1e5, access_ms = 5 },
         { name = "cone", count = 1, up_kbps = 1e5, down_kbps = 1e5, nat = "cone" },
         { name = "mobile", count = 1, up_kbps = 1e5, down_kbps = 1e5, nat = "symmetric" }]
)";

// A plain socket where a node's would be.
class Endpoint {
 public:
  Endpoint(const Switch& network, PeerIndex peer)
      : inside_(network.plan().inside(peer)), fd_(socket(AF_INET, SOCK_DGRAM, 0)) {
    const sockaddr_in inside = to_sockaddr(inside_);
    EXPECT_EQ(bind(fd_.get(), reinterpret_cast<const sockaddr*>(&inside), sizeof inside), 0);
  }

  void send(const Address& to, uint8_t word) {
    send_all(fd_, std::array{Outgoing{inside_.v4_ip(), to, {&word, 1}}});
  }

  std::pair<Address, uint8_t> receive() {
    pollfd readable{fd_.get(), POLLIN};
    if (poll(&readable, 1, 30'000) != 1) return {};
    sockaddr_in from;
    socklen_t size = sizeof from;
    uint8_t word = 0;
    recvfrom(fd_.get(), &word, 1, 0, reinterpret_cast<sockaddr*>(&from), &size);
    return {to_address(from), word};
  }

 private:
  Address inside_;
  Fd fd_;
};

struct SwitchTest : testing::Test {
  Scenario scenario = parse_scenario(kScenario).value();
  Cast cast = draw_cast(scenario).value();
  TrueClock clock;
  std::unique_ptr<Switch> network = Switch::start(scenario, cast, clock).value();
  const AddressPlan& plan = network->plan();
};

TEST_F(SwitchTest, EveryPeerIsHeardFromItsOutsideAddressAndNeverEarly) {
  Endpoint listener{*network, kOpen};
  for (PeerIndex peer = 1; peer < kCone; ++peer) {
    const Duration sent_at = clock.now();
    Endpoint{*network, peer}.send(plan.outside(kOpen), 7);
    ASSERT_EQ(listener.receive(), std::pair(plan.outside(peer), uint8_t{7}));
    EXPECT_GE(clock.now() - sent_at, 20ms);

    PeerLog log;
    network->copy_offered(peer, 0s, log);
    EXPECT_EQ(log.offered.total({}), 29u);
  }
}

TEST_F(SwitchTest, ASymmetricNatIsAnsweredAtThePortThatItShowed) {
  Endpoint open{*network, kOpen}, mobile{*network, kSymmetric};
  mobile.send(plan.outside(kOpen), 1);
  const Address seen = open.receive().first;
  EXPECT_NE(seen.port, plan.port);
  open.send(seen, 2);
  EXPECT_EQ(mobile.receive(), std::pair(plan.outside(kOpen), uint8_t{2}));
}

TEST_F(SwitchTest, AMovedPeerIsSeenAtItsNewAddress) {
  Endpoint open{*network, kOpen}, cone{*network, kCone};
  network->apply({kCone, cue::MoveTo{3}});
  cone.send(plan.outside(kOpen), 1);
  EXPECT_EQ(open.receive().first, plan.outside(kCone, 3));
}

TEST_F(SwitchTest, AFloodComesFromTheStranger) {
  Endpoint victim{*network, kOpen};
  network->apply({kOpen, cue::Flooding{1000}});
  EXPECT_EQ(victim.receive().first, plan.stranger());
}

TEST_F(SwitchTest, AReplayNeverOvertakesItsOriginal) {
  Endpoint victim{*network, kOpen}, sender{*network, 1};
  network->apply({kOpen, cue::Flooding{5000}});
  const Duration sent_at = clock.now();
  sender.send(plan.outside(kOpen), 7);
  for (int read = 0; read < 10'000 && victim.receive().first != plan.outside(1);) ++read;
  EXPECT_GE(clock.now() - sent_at, 20ms);
}

TEST_F(SwitchTest, TwoRunsOnOneMachineTakeDifferentPorts) {
  EXPECT_NE(Switch::start(scenario, cast, clock).value()->plan().port, plan.port);
}

}  // namespace
}  // namespace tidemesh::lab
