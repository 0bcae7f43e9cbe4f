// Verdicts about a node's own NAT that are easy to get wrong, and must not last.
#include <gmock/gmock.h>

#include "mesh/network.h"
#include "mesh/own_address.h"
#include "wire/greeting.h"

namespace tidemesh::test {
namespace {

struct Reaches : testing::Test {
  void SetUp() override {
    gather(network, 60, 3, 1s);
    network.run_for(5s);
    ASSERT_EQ(mistaken(), 0);
  }

  int mistaken() {
    int count = 0;
    for (size_t host = 0; host < network.size(); ++host)
      count += network[host].mesh && network[host].mesh->self().reach != network[host].spec.nat;
    return count;
  }
  // Everybody has sent to everybody, and the NATs still know it when they all start again.
  void restart_everybody(bool with_disks) {
    for (size_t host = 0; host < network.size(); ++host) {
      for (size_t other = 0; other < host; ++other) network[host].wants.insert(other);
    }
    network.run_for(3s);
    for (size_t host = 0; host < network.size(); ++host) {
      network[host].wants.clear();
      if (with_disks) network[host].earlier_nat = network[host].mesh->nat();
      network.crash(host);
    }
    network.run_for(5s);
    for (size_t host = 0; host < network.size(); ++host) network.start(host);
  }

  Network network;
};

TEST_F(Reaches, AreRightAtOnceWhenEverybodyRestarts) {
  restart_everybody(true);
  network.run_for(4s);
  EXPECT_EQ(mistaken(), 0);
}

TEST_F(Reaches, ComeRightWhenEverybodyRestartsWithAnEmptyDisk) {
  restart_everybody(false);
  network.run_for(4s);
  ASSERT_GT(mistaken(), 20);
  network.run_for(45s);
  for (size_t host = 0; host < network.size(); ++host) {
    const Mesh& mesh = *network[host].mesh;
    // One that keeps sending to nearly everybody has no witnesses.
    if (mesh.linked().size() > network.size() * 3 / 4) continue;
    EXPECT_EQ(mesh.self().reach, network[host].spec.nat) << host;
  }
  EXPECT_TRUE(network.everyone_knows_everyone());
}

TEST_F(Reaches, ComeRightEvenForThoseWhoAreLinkedToEverybody) {
  restart_everybody(false);
  network.run_for(4s);
  for (size_t host = 0; host < network.size(); ++host) network[host].wants = {20, 21, 22, 23, 24, 25};
  network.run_for(60s);
  EXPECT_EQ(mistaken(), 0);
}

TEST_F(Reaches, FollowAPortThatCloses) {
  network.run_for(40s);
  const size_t host = network.add({.region = 6});  // too far off to be anybody's anchor
  network.run_for(5s);
  ASSERT_EQ(mistaken(), 0);
  network[host].spec.nat = Reach::cone;
  network.run_until([&] { return mistaken() == 0; }, 90s);
  EXPECT_EQ(mistaken(), 0);
}

TEST_F(Reaches, OutlastCutsAndHeavyLoss) {
  network.loss = 0.1;
  for (int round = 0; round < 30; ++round) {
    for (size_t host = 0; host < network.size(); ++host) network[host].side = round % 2 && host % 3 == 0;
    network.run_for(2300ms);
    for (size_t host = 0; host < network.size(); ++host) {
      if (network[host].spec.nat != Reach::open) continue;
      ASSERT_EQ(network[host].mesh->self().reach, Reach::open);
    }
  }
}

TEST_F(Reaches, ComeRightBehindNatsWithALongMemory) {
  network.nat_memory = 5min;
  restart_everybody(false);
  network.run_for(6min);
  EXPECT_LT(mistaken(), 10);
}

TEST_F(Reaches, ComeRightWithinSecondsThoughNobodyHasADisk) {
  restart_everybody(false);
  network.run_for(25s);
  EXPECT_EQ(mistaken(), 0);
}

TEST_F(Reaches, StandWhereFirewallsLetOutOnlyTheUsualPort) {
  for (size_t host = 0; host < network.size(); ++host) network[host].usual_port_only = true;
  for (size_t host = 0; host < network.size(); ++host) network.start(host);
  network.run_for(90s);
  for (size_t host = 0; host < network.size(); ++host) {
    if (network[host].spec.nat != Reach::open) continue;
    EXPECT_EQ(network[host].mesh->self().reach, Reach::open) << host;
  }
}

// It keeps sending to every member, so no knock of theirs tells its NAT from a forwarded port.
TEST_F(Reaches, AreUnconfirmedBehindANatThatFiltersOnlyByHost) {
  for (size_t each = 0; each < network.size(); ++each) {
    if (network[each].spec.nat == Reach::open) network[each].local = network[each].address;
  }
  const size_t host = network.add({.nat = Reach::cone});
  network[host].filters_by_host = true;
  network.run_for(5s);
  restart_everybody(false);
  for (size_t other = 0; other < host; ++other) network[other].wants = {host};
  network.run_for(90s);
  const Member& self = network[host].mesh->self();
  EXPECT_TRUE(self.reach == Reach::cone || self.reach_unconfirmed);
  for (size_t each = 0; each <= host; ++each) {
    EXPECT_EQ(network[each].mesh->self().reach_unconfirmed, each == host && self.reach_unconfirmed);
    const std::vector<Address> doors = network[each].mesh->invitation(8).doors;
    EXPECT_EQ(std::count(doors.begin(), doors.end() - 1, *network[host].mesh->seen_at()), 0) << each;
  }
}

TEST_F(Reaches, AreNotMisledByANatThatLetsInAnyPortOfAKnownHost) {
  const size_t host = network.add({.region = 6, .nat = Reach::cone});
  network[host].filters_by_host = true;
  network.run_for(5s);
  restart_everybody(true);
  network.run_for(6min);
  EXPECT_EQ(network[host].mesh->self().reach, Reach::cone);
}

TEST(ForwardedPort, IsFoundOpenOnceTheOldHolesHaveClosed) {
  Network network;
  const size_t door = network.add({});
  network[door].earlier_nat = network[door].address;
  network.start(door);
  for (int member = 0; member < 5; ++member) network.add({.nat = Reach::cone});
  network.run_for(7min);
  EXPECT_EQ(network[door].mesh->self().reach, Reach::open);
}

TEST(ForwardedPort, IsFoundOpenInALargerMeetingToo) {
  Network network;
  const size_t door = network.add({});
  network[door].earlier_nat = network[door].address;
  network.start(door);
  for (int member = 0; member < 40; ++member) network.add({.nat = member < 8 ? Reach::open : Reach::cone});
  network.run_for(7min);
  EXPECT_EQ(network[door].mesh->self().reach, Reach::open);
}

TEST(ForwardedPort, LetsEverybodyInAndIsFoundOpenByALaterNewcomer) {
  Network network;
  const size_t door = network.add({});
  network[door].earlier_nat = network[door].address;
  network.start(door);
  for (int member = 0; member < 5; ++member) network.add({.nat = Reach::cone});
  network.run_for(5s);
  EXPECT_TRUE(network.everyone_knows_everyone());
  EXPECT_THAT(network[door].mesh->invitation(3).doors, testing::Contains(network[door].address));
  network.run_for(5min);
  network.add({.nat = Reach::cone});
  network.run_for(5s);
  EXPECT_EQ(network[door].mesh->self().reach, Reach::open);
}

void expect_no_cones_far_apart(HostSpec spec) {
  for (const Duration one_way : {30ms, 60ms, 100ms, 150ms}) {
    for (const size_t members : {3, 4, 6, 12}) {
      Network network{members};
      for (size_t host = 0; host < members; ++host) {
        spec.access = one_way / 2;
        network.add(spec);
        network.invitation.doors.resize(1);
        network.run_for(1s);
      }
      network.run_for(10s);
      for (size_t host = 0; host < members; ++host) {
        EXPECT_NE(network[host].mesh->self().reach, Reach::cone)
            << host << " of " << members << ", " << to_ms(one_way) << " ms apart";
      }
    }
  }
}

// Here only hosts with IPv6 are seen at their own addresses.
TEST(OpenMembers, AreNotTakenForConesInASmallMeetingFarApart) { expect_no_cones_far_apart({.ipv6 = true}); }

TEST(OpenMembers, NorAreThoseWithForwardedPorts) { expect_no_cones_far_apart({}); }

TEST(Cones, StayConesInASmallMeetingFarApart) {
  Network network;
  for (int door = 0; door < 8; ++door) network.add({.access = 75ms});
  network.run_for(5s);
  const size_t host = network.add({.access = 75ms, .nat = Reach::cone});
  network.run_for(4s);
  for (int second = 0; second < 40; ++second, network.run_for(1s))
    ASSERT_EQ(network[host].mesh->self().reach, Reach::cone) << second;
}

TEST(Firewalls, AreFoundInASmallMeetingFarApart) {
  Network network;
  for (int door = 0; door < 3; ++door) network.add({.access = 30ms, .ipv6 = true});
  network.run_for(5s);
  const size_t host = network.add({.access = 30ms, .nat = Reach::cone, .ipv6 = true});
  network.run_for(30s);
  EXPECT_EQ(network[host].mesh->self().reach, Reach::cone);
}

TEST(Moving, BehindAFirewallThatDropsDialBacksClosesNoDoor) {
  Network network;
  network.loss = 0;
  const size_t door = network.add({});
  for (int member = 0; member < 2; ++member) network.add({.nat = Reach::cone});
  network.run_for(10s);
  for (const size_t host : {1, 2}) {
    network[host].usual_port_only = true;
    network.move(host);
  }
  EXPECT_EQ(network.run_until([&] { return network[door].mesh->self().reach != Reach::open; }, 60s), 60s);
}

TEST(Moving, DISABLED_IsSurvivedWhenNoOpenMemberIsLeft) {
  Network network;
  for (int door = 0; door < 3; ++door) network.add({});
  for (int member = 0; member < 6; ++member) network.add({.nat = Reach::cone});
  network.run_for(10s);
  for (size_t door = 0; door < 3; ++door) network.crash(door);
  network.run_for(60s);
  ASSERT_TRUE(network.everyone_knows_everyone());
  network.move(3);
  network.run_for(2min);
  EXPECT_FALSE(network[3].mesh->linked().empty());
}

// The cheats link to others, and answer a door only after being sent to, as if a NAT were in the way.
Reach reach_of_a_door_among_cheats(Network& network, int cheats) {
  Host& door = network[0];
  for (size_t host = 1; host < network.size(); ++host) door.wants.insert(host);
  std::map<Address, Instant> sent_to;
  for (int cheat = 0; cheat < cheats; ++cheat)
    sent_to[network[network.add({.region = 6, .nat = Reach::cone})].address] = kLongAgo;
  const GreetingSeal seal{network.invitation.secret};
  network.drops = [&](const Network::Packet& packet) {
    const Instant now = network.clock(0);
    if (packet.from == door.address && sent_to.contains(packet.to)) sent_to[packet.to] = now;
    if (!sent_to.contains(packet.from)) return false;
    const auto opened = seal.open(packet.bytes);
    const Knock* knock = opened ? std::get_if<Knock>(&opened->greeting) : nullptr;
    if (knock && knock->to == door.mesh->self().run) return true;
    const bool answers = opened && std::holds_alternative<Answer>(opened->greeting);
    return packet.to == door.address && (!answers || now > sent_to[packet.from] + 150ms);
  };
  network.run_until([&] { return door.mesh->self().reach != Reach::open; }, 3min);
  network.drops = nullptr;
  return door.mesh->self().reach;
}

TEST(Witnesses, OneThatFeignsANatDoesNotCloseADoor) {
  Network network;
  gather(network, 60, 3, 1s);
  network.run_for(5s);
  EXPECT_EQ(reach_of_a_door_among_cheats(network, 1), Reach::open);
}

TEST(Witnesses, NorDoSeveral) {
  Network network;
  gather(network, 60, 3, 1s);
  network.run_for(5s);
  EXPECT_EQ(reach_of_a_door_among_cheats(network, 5), Reach::open);
}

TEST(OwnAddress, AColleagueIsNotOutsideWhateverNumbersTheLanHas) {
  const auto at = [](const char* text) { return *Address::parse(text); };
  for (const auto& [own, colleague] : {std::pair{"192.168.1.2:7400", "10.0.0.3:7400"},
                                       {"100.64.1.2:7400", "100.99.0.3:7400"},
                                       {"203.0.113.2:7400", "203.0.113.3:7400"}}) {
    OwnAddress address{{at(own)}};
    address.observe({}, {RunTag{1}, at("192.0.2.1:7400"), at("198.51.100.7:7400")}, 1);
    EXPECT_FALSE(address.is_outside(at(colleague))) << colleague;
    EXPECT_TRUE(address.is_outside(at("192.0.2.9:7400")));
  }
}

TEST(OwnAddress, OneMemberFarAwayOutweighsAnyNumberOfColleaguesIfItSeesTheForwardedPort) {
  const auto at = [](const std::string& ip) { return *Address::parse(ip + ":7400"); };
  OwnAddress address{{at("203.0.113.7"), at("192.168.1.2")}};
  const auto hear_colleagues = [&](Instant now) {
    for (const uint32_t each : {3, 4, 5})
      address.observe(now, {RunTag{each}, at("192.168.1." + std::to_string(each)), at("192.168.1.2")}, 4);
  };
  hear_colleagues(Instant{1s});
  address.observe(Instant{2s}, {RunTag{1}, at("192.0.2.1"), at("192.0.2.66")}, 4);
  EXPECT_EQ(address.seen_at(), at("192.168.1.2")) << "one member can lie";
  address.observe(Instant{3s}, {RunTag{2}, at("192.0.2.2"), at("203.0.113.7")}, 4);
  hear_colleagues(Instant{100s});
  EXPECT_EQ(address.seen_at(), at("203.0.113.7"));
  EXPECT_FALSE(address.is_symmetric());
}

TEST(OwnAddress, ThatAlsoUndoesADoubtAndOutlastsColleaguesWhoReportOneByOne) {
  const auto at = [](const std::string& ip) { return *Address::parse(ip + ":7400"); };
  OwnAddress address{{at("203.0.113.7"), at("192.168.1.2")}};
  address.observe(Instant{1s}, {RunTag{3}, at("192.168.1.3"), at("192.168.1.2")}, 4);
  address.observe(Instant{2s}, {RunTag{1}, at("192.0.2.1"), at("192.0.2.66")}, 4);
  address.observe(Instant{2s}, {RunTag{6}, at("192.0.2.6"), at("192.0.2.67")}, 4);
  ASSERT_TRUE(address.is_symmetric());
  address.observe(Instant{3s}, {RunTag{2}, at("192.0.2.2"), at("203.0.113.7")}, 4);
  EXPECT_FALSE(address.is_symmetric());
  for (const uint32_t each : {3, 4, 5}) {
    const Address colleague = at("192.168.1." + std::to_string(each));
    address.observe(Instant{each * 100s}, {RunTag{each}, colleague, at("192.168.1.2")}, 4);
    EXPECT_EQ(address.seen_at(), at("203.0.113.7"));
  }
}

}  // namespace
}  // namespace tidemesh::test
