#include <gmock/gmock.h>

#include <ranges>

#include "mesh/network.h"

namespace tidemesh::test {
namespace {

constexpr int kRegions = 4;

struct Meeting : testing::Test {
  void SetUp() override {
    gather(network, 80, kRegions, 1s);
    ASSERT_LT(until_everyone_knows_everyone(), 2500ms);
    network.run_for(1s);
  }

  Duration until_everyone_knows_everyone() {
    return network.run_until([&] { return network.everyone_knows_everyone(); }, 120s);
  }
  Duration until_everyone_sees(size_t host, const std::function<bool(const Member&)>& as_expected) {
    const auto sees = [&](size_t other) {
      if (other == host || !network[other].mesh) return true;
      const std::optional<Peer> peer = network.peer(other, host);
      return peer && as_expected(network[other].mesh->member(*peer));
    };
    return network.run_until(
        [&] { return std::ranges::all_of(std::views::iota(size_t{0}, network.size()), sees); }, 30s);
  }
  Duration until_everyone_knows(size_t host) {
    return until_everyone_sees(host, [](const Member&) { return true; });
  }
  size_t first_behind(Reach nat) {
    for (size_t host = 3; host < network.size(); ++host) {
      if (network[host].spec.nat == nat) return host;
    }
    network.add({.access = 20ms, .nat = nat, .upload = Rate::from_kbps(2000)});
    network.run_for(3s);
    return network.size() - 1;
  }
  int region_of(const Member& member) { return network[std::stoul(member.name.substr(5))].spec.region; }

  Network network;
};

TEST_F(Meeting, EveryMemberWorksOutItsNat) {
  for (size_t host = 0; host < network.size(); ++host)
    EXPECT_EQ(network[host].mesh->self().reach, network[host].spec.nat) << host;
}

TEST_F(Meeting, ACameraIsNewsEverywhereWithinAThirdOfASecond) {
  for (const Reach nat : {Reach::open, Reach::cone, Reach::symmetric}) {
    const size_t host = first_behind(nat);
    network[host].mesh->set_tracks(network.clock(host), true, false);
    EXPECT_LT(until_everyone_sees(host, [](const Member& member) { return member.camera; }), 300ms);
  }
}

TEST_F(Meeting, ANewcomerKnowsTheSourcesAndItsNeighboursWithinASecond) {
  network[40].mesh->set_tracks(network.clock(40), true, true);
  network.run_for(1s);
  const size_t host = network.add({.region = kRegions - 1, .access = 6ms, .nat = Reach::cone});
  const Mesh& mesh = *network[host].mesh;
  EXPECT_LT(network.run_until([&] { return mesh.settled(); }, 5s), 800ms);
  EXPECT_TRUE(network.peer(host, 40));
  ASSERT_GE(mesh.neighbours().size(), 8u);
  for (const Peer peer : mesh.neighbours().first(4)) EXPECT_EQ(region_of(mesh.member(peer)), kRegions - 1);
  EXPECT_LT(until_everyone_knows_everyone(), 1s);
}

TEST_F(Meeting, MembersOfARegionChooseMuchTheSameNeighbours) {
  network.run_for(3s);
  std::map<RunTag, int> choosers;
  int choices = 0;
  for (size_t host = 0; host < network.size(); host += kRegions) {
    if (network[host].spec.nat == Reach::symmetric) continue;
    const Mesh& mesh = *network[host].mesh;
    for (const Peer peer : mesh.neighbours()) ++choosers[mesh.member(peer).run];
    choices = std::max<int>(choices, mesh.neighbours().size());
  }
  EXPECT_EQ(choices, 24);
  EXPECT_LE(choosers.size(), 30u);
}

TEST_F(Meeting, APoliteLeaverGoesAtOnce) {
  network[7].mesh->leave(network.clock(7));
  network.run_for(50ms);
  network.crash(7);
  EXPECT_LT(until_everyone_knows_everyone(), 300ms);
}

TEST_F(Meeting, OutlivesItsDoorsAndHalfOfItsMembers) {
  for (size_t host = 0; host < network.size(); ++host) {
    if (host < 3 || host % 8 < 4) network.crash(host);
  }
  EXPECT_LT(until_everyone_knows_everyone(), 60s);
  network.invitation = network[5].mesh->invitation(3);
  EXPECT_LT(until_everyone_knows(network.add({.nat = Reach::symmetric})), 1500ms);
}

TEST_F(Meeting, ARestartEndsTheEarlierRunEverywhere) {
  const size_t host = first_behind(Reach::cone);
  for (int restart = 0; restart < 4; ++restart) {
    for (const bool camera : {true, false, true}) {
      network[host].mesh->set_tracks(network.clock(host), camera, false);
      network.run_for(100ms);
    }
    network.start(host);
    EXPECT_LT(until_everyone_knows(host), 1500ms);
    network.run_for(1s);
    EXPECT_TRUE(network.everyone_knows_everyone());
    EXPECT_EQ(network[host].mesh->self().reach, Reach::cone);
  }
}

TEST_F(Meeting, AWalledMemberSoonFindsTheOthersWhenEveryOpenOneRestarts) {
  const size_t host = first_behind(Reach::symmetric);
  network.run_for(10s);
  size_t anchor = 0;
  while (network[anchor].mesh->self().run != network[host].mesh->self().anchors.front()) ++anchor;
  for (size_t other = 0; other < network.size(); ++other) {
    if (network[other].spec.nat == Reach::open) network.start(other);
  }
  const auto linked_again = [&] { return network.link(host, anchor).up; };
  EXPECT_LT(network.run_until(linked_again, 10s), 1500ms);
}

TEST_F(Meeting, ANewIdentityBehindTheSameNatIsNotTakenForOpen) {
  for (size_t host = 3, restarted = 0; restarted < 10; ++host) {
    if (network[host].spec.nat != Reach::cone) continue;
    network.start(host, true);
    network.run_for(2s);
    EXPECT_EQ(network[host].mesh->self().reach, Reach::cone) << host;
    ++restarted;
  }
}

TEST_F(Meeting, NobodyMistakesItsNatWhenItsNeighboursMove) {
  for (size_t host = 3; host < network.size(); host += 7) network.move(host);
  network.run_for(3s);
  for (size_t host = 0; host < network.size(); ++host)
    EXPECT_EQ(network[host].mesh->self().reach, network[host].spec.nat) << host;
}

TEST_F(Meeting, ALinkOutlastsAMoveOfAllWhoWouldHaveToldOfIt) {
  const size_t host = first_behind(Reach::symmetric);
  const std::vector<RunTag> anchors = network[host].mesh->self().anchors;
  std::vector<Peer> movers;
  for (size_t other = 0; other < network.size(); ++other) {
    if (std::ranges::count(anchors, network[other].mesh->self().run) == 0) continue;
    network.move(other);
    movers.push_back(*network.peer(host, other));
  }
  network.run_for(100ms);
  const Instant since = network.clock(host);
  Mesh& mesh = *network[host].mesh;
  for (const Peer mover : movers) mesh.probe(since, mover);
  const auto is_heard = [&](Peer mover) { return mesh.link(mover).heard_at > since; };
  EXPECT_LT(network.run_until([&] { return std::ranges::all_of(movers, is_heard); }, 5s), 900ms);
}

TEST_F(Meeting, AMemberGivenUpForDeadComesBack) {
  const size_t host = first_behind(Reach::cone);
  network[host].paused = true;
  network.run_for(45s);
  ASSERT_FALSE(network.peer(0, host));
  const size_t newcomer = network.add({});
  network.run_for(2s);
  network.resume(host);
  EXPECT_LT(until_everyone_knows_everyone(), 1500ms);
  EXPECT_TRUE(network.peer(host, newcomer));
}

TEST_F(Meeting, AMemberThatWasCutOffAloneSoonHasItsNeighboursBack) {
  const size_t host = first_behind(Reach::cone);
  network[host].side = 1;
  network.run_for(22s);
  network[host].side = 0;
  EXPECT_LT(network.run_until([&] { return network[host].mesh->neighbours().size() >= 20; }, 30s), 2s);
}

TEST(LongCut, HealsAfterAnHourThoughEveryDoorHasGone) {
  for (const Reach nat : {Reach::open, Reach::cone}) {
    Network network;
    for (size_t host = 0; host < 8; ++host) network.add({.nat = host < 3 ? Reach::open : nat});
    network.run_for(20s);
    for (size_t door = 0; door < 3; ++door) network.crash(door);
    network[6].side = network[7].side = 1;
    network.run_for(1h);
    ASSERT_FALSE(network.peer(3, 7));
    network[6].side = network[7].side = 0;
    EXPECT_LT(network.run_until([&] { return network.everyone_knows_everyone(); }, 60s), 20s);
  }
}

TEST_F(Meeting, DeadAnchorsAreReplaced) {
  const size_t host = first_behind(Reach::symmetric);
  const std::vector<RunTag> anchors = network[host].mesh->self().anchors;
  for (size_t other = 0; other < network.size(); ++other) {
    if (std::ranges::count(anchors, network[other].mesh->self().run) > 0) network.crash(other);
  }
  const auto replaced = [&](const Member& member) {
    return std::ranges::find_first_of(member.anchors, anchors) == member.anchors.end();
  };
  EXPECT_LT(until_everyone_sees(host, replaced), 3s);
}

TEST_F(Meeting, CostsLittleOnceItHasFormed) {
  network.run_for(10s);
  for (size_t host = 0; host < network.size(); ++host) network[host].counters = {};
  network.run_for(10s);
  for (size_t host = 0; host < network.size(); ++host) {
    const Counters& counters = network[host].counters;
    EXPECT_LT(Rate::of(counters.sent_mesh_bytes, 10s) / network[host].spec.upload, 0.02) << host;
    EXPECT_EQ(counters.bad_messages, 0u);
  }
}

TEST(Joining, DoorsThatStartLateStillMakeOneMeeting) {
  Network network;
  for (int i = 0; i < 15; ++i) {
    const size_t host = network.add({.nat = i < 3 ? Reach::open : Reach::cone});
    network[host].side = i % 3;
  }
  network.run_for(3s);
  for (size_t host = 0; host < network.size(); ++host) network[host].side = 0;
  EXPECT_LT(network.run_until([&] { return network.everyone_knows_everyone(); }, 10s), 2s);
}

TEST(Joining, OneLivingDoorAmongManyDeadIsEnough) {
  Network network;
  network.add({});
  for (uint32_t i = 0; i < 20; ++i)
    network.invitation.doors.insert(network.invitation.doors.begin(), Address::v4(i + 1, 9));
  const size_t host = network.add({.nat = Reach::cone});
  EXPECT_FALSE(network[host].mesh->joined());
  EXPECT_LT(network.run_until([&] { return network[host].mesh->joined(); }, 10s), 1s);
}

TEST(Joining, SurvivesHeavyLoss) {
  Network network;
  network.loss = 0.15;
  gather(network, 50, kRegions, 1s);
  EXPECT_LT(network.run_until([&] { return network.everyone_knows_everyone(); }, 10s), 4s);
}

}  // namespace
}  // namespace tidemesh::test
