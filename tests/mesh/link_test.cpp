#include <gtest/gtest.h>

#include "mesh/network.h"

namespace tidemesh::test {
namespace {

constexpr std::array kEveryReach{Reach::open, Reach::cone, Reach::symmetric};

// Two crowded regions, so that hosts `near` and `far` have no link unless they ask for one.
struct FarApart : testing::Test {
  void start(Reach near_nat, Reach far_nat) {
    for (int i = 0; i < 60; ++i)
      network.add({.region = i % 2 * 4, .nat = i < 20 ? Reach::open : Reach::cone});
    network.run_for(2s);
    near = network.add({.region = 0, .nat = near_nat});
    far = network.add({.region = 4, .nat = far_nat});
    network.run_for(6s);
  }
  void talk() {
    network[near].wants = {far};
    network[near].talks = true;
  }
  bool linked() const { return network.link(near, far).up && network.link(far, near).up; }
  Duration until_payloads_pass() {
    network.run_for(100ms);
    network[far].payloads_from.clear();
    return 100ms + network.run_until([&] { return network[far].payloads_from[near] > 0 && linked(); }, 10s);
  }

  static constexpr Duration kRtt = 100ms;
  Network network;
  size_t near = 0;
  size_t far = 0;
};

struct ThroughNats : FarApart, testing::WithParamInterface<std::tuple<Reach, Reach>> {
  void SetUp() override { start(std::get<0>(GetParam()), std::get<1>(GetParam())); }
  static bool possible() {
    const auto [a, b] = GetParam();
    return a == Reach::open || b == Reach::open || (a == Reach::cone && b == Reach::cone);
  }
};

TEST_P(ThroughNats, ALinkOpensInUnderThreeRoundTripsIfItCanAtAll) {
  ASSERT_EQ(network[near].mesh->self().reach, network[near].spec.nat);
  ASSERT_EQ(network[near].mesh->could_link(*network.peer(near, far)), possible());
  if (!possible()) return;
  network.loss = 0;
  talk();
  EXPECT_LT(network.run_until([&] { return linked(); }, 5s), 3 * kRtt + 20ms);
  EXPECT_NEAR(to_ms(network.link(near, far).base_rtt), to_ms(kRtt), 4);

  for (const size_t mover : {near, far}) {
    network.move(mover);
    EXPECT_LT(until_payloads_pass(), 1100ms) << "after a move of host " << mover;
    network.run_for(2s);
    EXPECT_EQ(network[mover].mesh->seen_at()->ip, network[mover].address.ip);
    for (size_t host = 0; host < network.size(); ++host)
      EXPECT_EQ(network[host].mesh->self().reach, network[host].spec.nat);
  }
}

std::string name_nats(const testing::TestParamInfo<std::tuple<Reach, Reach>>& nats) {
  const std::map<Reach, std::string> names{
      {Reach::open, "Open"}, {Reach::cone, "Cone"}, {Reach::symmetric, "Symmetric"}};
  return names.at(std::get<0>(nats.param)) + "To" + names.at(std::get<1>(nats.param));
}

INSTANTIATE_TEST_SUITE_P(Links, ThroughNats,
                         testing::Combine(testing::ValuesIn(kEveryReach), testing::ValuesIn(kEveryReach)),
                         name_nats);

TEST_F(FarApart, ALinkThatNobodyWantsCloses) {
  start(Reach::cone, Reach::cone);
  network[near].wants = {far};
  network.run_for(10s);
  ASSERT_TRUE(linked());
  network[near].wants = {};
  network.run_for(7s);
  EXPECT_FALSE(network.link(near, far).up || network.link(far, near).up);
}

TEST_F(FarApart, AnIdleLinkStaysUpThroughHeavyLoss) {
  start(Reach::cone, Reach::cone);
  network.loss = 0.1;
  network[near].wants = {far};
  network.run_for(2s);
  EXPECT_EQ(network.run_until([&] { return !linked(); }, 40s), 40s);
}

TEST_F(FarApart, BothEndsLearnTheLossOfABusyLink) {
  start(Reach::open, Reach::cone);
  network.loss = 0.08;
  talk();
  network.run_for(25s);
  EXPECT_NEAR(network.link(far, near).loss_in, 0.08, 0.025);
  EXPECT_NEAR(network.link(near, far).loss_out, 0.08, 0.025);
  EXPECT_NEAR(network[far].mesh->loss_persistence(), 0.08, 0.06);
}

TEST_F(FarApart, WhatACutSwallowedIsNotReportedAsLossOnceItHeals) {
  start(Reach::open, Reach::cone);
  network.loss = 0;
  talk();
  network[near].keeps_samples = network[far].keeps_samples = true;
  for (Duration cut = 2s; cut < 7s; cut += 130ms) {
    network.run_for(2s);
    network[far].side = 1;
    network.run_for(cut);
    network[far].side = 0;
  }
  for (const size_t host : {near, far}) {
    for (const DelaySample& sample : network[host].samples) ASSERT_LT(sample.lost, 5);
  }
}

TEST_F(FarApart, AProbeIsAnsweredInOneRoundTripAndSilenceShowsInTwoSeconds) {
  start(Reach::cone, Reach::cone);
  network.loss = 0;
  network[near].wants = {far};
  network.run_for(3s);
  const Instant probed_at = network.clock(near);
  network[near].mesh->probe(probed_at, *network.peer(near, far));
  network.run_for(kRtt + 30ms);
  EXPECT_GE(network.link(near, far).confirmed_at, probed_at - 1ms);

  network[far].paused = true;
  EXPECT_LT(network.run_until([&] { return !network.link(near, far).up; }, 5s), 2s);
}

TEST_F(FarApart, AShunnedMemberGetsNoLink) {
  start(Reach::open, Reach::open);
  talk();
  network.run_for(1s);
  network[far].mesh->shun(network.clock(far), *network.peer(far, near));
  network[far].payloads_from.clear();
  network.run_for(10s);
  EXPECT_EQ(network[far].payloads_from[near], 0);
}

struct AfterAPartition : FarApart, testing::WithParamInterface<Duration> {};

TEST_P(AfterAPartition, ASourceIsHeardAndEveryoneKnownWithinTwoSeconds) {
  start(Reach::cone, Reach::cone);
  network[far].mesh->set_tracks(network.clock(far), true, false);
  talk();
  network.run_for(1s);
  for (size_t host = 0; host < network.size(); ++host) network[host].side = network[host].spec.region;
  network.run_for(GetParam());
  for (size_t host = 0; host < network.size(); ++host) network[host].side = 0;
  const Duration heard = until_payloads_pass();
  EXPECT_LT(heard, GetParam() <= 70s ? 700ms : 1600ms);
  EXPECT_LT(heard + network.run_until([&] { return network.everyone_knows_everyone(); }, 10s), 2s);
}

INSTANTIATE_TEST_SUITE_P(Lasting, AfterAPartition, testing::Values(6s, 20s, 60s, 180s),
                         [](const auto& apart) { return std::to_string(apart.param / 1s) + "Seconds"; });

TEST(Links, StayOnTheLanBetweenMembersBehindOneNat) {
  Network network;
  gather(network, 20, 2, 1s);
  const size_t first = network.add({.nat = Reach::cone});
  for (int more = 0; more < 4; ++more) {
    network.run_for(1s);
    network.add({.nat = Reach::cone, .lan_of = first});
  }
  network.run_for(90s);
  for (size_t host = first; host < network.size(); ++host) {
    EXPECT_EQ(network[host].mesh->self().reach, Reach::cone) << host;
    EXPECT_EQ(network[host].mesh->seen_at(), network[host].address) << host;
    if (host == first) continue;
    EXPECT_TRUE(network.link(host, first).up) << host;
    EXPECT_LT(network.link(host, first).base_rtt, 1ms) << host;
  }
}

TEST(Links, ThatStayOnTheLanAreKnownAsSuchAndSayNothingOfTheLine) {
  Network network;
  gather(network, 20, 2, 1s);
  const size_t first = network.add({.nat = Reach::cone});
  for (int more = 0; more < 3; ++more) network.add({.nat = Reach::cone, .lan_of = first});
  network.run_for(3s);
  network[first].keeps_samples = true;
  network.run_for(3s);

  const Mesh& mesh = *network[first].mesh;
  EXPECT_EQ(mesh.on_site().size(), 3u);
  for (const Peer peer : mesh.neighbours()) EXPECT_FALSE(mesh.is_on_site(peer));
  ASSERT_FALSE(network[first].samples.empty());
  for (const DelaySample& sample : network[first].samples) EXPECT_FALSE(mesh.is_on_site(sample.peer));
  EXPECT_TRUE(network[0].mesh->on_site().empty());

  network.crash(first + 1);
  network.run_for(2s);
  EXPECT_EQ(mesh.on_site().size(), 2u);
}

TEST(Links, OpenThroughIpv6Firewalls) {
  Network network;
  for (int i = 0; i < 12; ++i) {
    network.add({.nat = i < 3 ? Reach::open : Reach::cone, .ipv6 = true});
    network.run_for(200ms);
  }
  network.run_for(2s);
  EXPECT_TRUE(network.everyone_knows_everyone());
  EXPECT_TRUE(network.link(10, 11).up);
  EXPECT_EQ(network[11].mesh->self().reach, Reach::cone);
}

TEST(Links, OpenThroughCommonNeighboursWhenNoOpenMemberIsLeft) {
  Network network;
  for (int i = 0; i < 63; ++i) network.add({.region = i % 2 * 4, .nat = i < 3 ? Reach::open : Reach::cone});
  network.run_for(3s);
  for (size_t door = 0; door < 3; ++door) network.crash(door);
  network.run_for(40s);
  ASSERT_TRUE(network.everyone_knows_everyone());
  for (size_t host = 3; host < 23; ++host) network[host].wants = {host + 31};
  network.run_for(4s);
  for (size_t host = 3; host < 23; ++host) EXPECT_TRUE(network.link(host, host + 31).up) << host;
}

}  // namespace
}  // namespace tidemesh::test
