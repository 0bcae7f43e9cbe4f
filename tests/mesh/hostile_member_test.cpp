#include <gtest/gtest.h>

#include <ranges>

#include "mesh/network.h"
#include "mesh/parts.h"

namespace tidemesh::test {
namespace {

constexpr size_t kMembers = 30;
constexpr size_t kLiar = kMembers;

// The liar is open and strong, so many take it for an anchor, and it has a link to everybody.
struct HostileMember : testing::Test {
  void SetUp() override {
    gather(network, kMembers, 3, 1s);
    network.add({.access = 1ms, .upload = Rate::from_kbps(100'000)});
    for (size_t host = 0; host < kMembers; ++host) network[kLiar].wants.insert(host);
    network.run_for(12s);
    ASSERT_TRUE(network.everyone_knows_everyone());
  }

  Mesh::Parts& liar() { return *network[kLiar].mesh->parts_; }
  void say(size_t host, const MeshMessage& message) {
    liar().links.gossip(network.peer(kLiar, host).value(), encode(message));
  }
  void every(Duration step, Duration lasting, const std::function<void()>& act) {
    for (Duration spent{}; spent < lasting; spent += step) {
      act();
      network.run_for(step);
    }
  }

  RunTag any_run() { return RunTag{static_cast<uint32_t>(1 + random.below(INT32_MAX - 1))}; }
  Announcement made_up(Reach reach) {
    Seed seed;
    for (uint8_t& byte : seed) byte = static_cast<uint8_t>(random());
    const Identity identity{seed};
    Announcement result{.member = {identity.id(), any_run(), "x", reach, {}, true, true, {liar().self.run()}},
                        .version = 1,
                        .stage = Announcement::Stage::present,
                        .addresses = {network[kLiar].address}};
    result.sign(identity, liar().self.meeting());
    return result;
  }
  // 3,000 a second, if called every tenth.
  void invent(std::optional<Reach> reach = std::nullopt) {
    for (size_t i = 0; i < 300; ++i)
      say(i % kMembers, made_up(reach.value_or(static_cast<Reach>(random.below(4)))));
  }

  // The honest among them.
  testing::AssertionResult all_know_each_other() const {
    for (size_t host = 0; host < network.size(); ++host) {
      for (size_t other = 0; other < network.size(); ++other) {
        if (host != other && host != kLiar && !network.peer(host, other))
          return testing::AssertionFailure() << host << " does not know " << other;
      }
    }
    return testing::AssertionSuccess();
  }
  size_t most_made_up() {
    size_t most = 0;
    for (size_t host = 0; host < kMembers; ++host) {
      const Mesh& mesh = *network[host].mesh;
      const auto is_made_up = [&](Peer peer) { return mesh.member(peer).name == "x"; };
      most = std::max<size_t>(most, std::ranges::count_if(mesh.members(), is_made_up));
    }
    return most;
  }
  double share_of_upload_in(size_t host, Duration lasting, const std::function<void()>& each_tenth) {
    const uint64_t before = network[host].counters.sent_mesh_bytes;
    every(100ms, lasting, each_tenth);
    return Rate::of(network[host].counters.sent_mesh_bytes - before, lasting) / network[host].spec.upload;
  }

  Network network;
  Random random{2};  // not the network's seed, from which the real identities come
};

TEST_F(HostileMember, ACrowdThatItMakesUpIsSoonGoneAndKeepsNoNewcomerOut) {
  every(100ms, 4s, [&] { invent(); });
  EXPECT_EQ(most_made_up(), 0u);
  for (const Reach nat : {Reach::open, Reach::cone, Reach::cone, Reach::cone, Reach::symmetric}) {
    network.add({.nat = nat});
    every(100ms, 400ms, [&] { invent(); });
  }
  every(100ms, 2s, [&] { invent(); });
  EXPECT_TRUE(all_know_each_other());
}

// An honest member passes on whatever knocks it is brought, and a crowd brings many.
TEST_F(HostileMember, IsNotBlamedForTheKnocksThatItPassesOn) {
  network[0].mesh->set_strength(network.clock(0), Rate::from_kbps(1500));
  every(100ms, 3s, [&] {
    for (int knock = 0; knock < 40; ++knock)
      say(0, PassedKnock{{any_run(), any_run()}, network[kLiar].address, 1});
    say(0, PathCheck{.sent_to = network[0].address});
  });
  EXPECT_EQ(network[0].counters.bad_messages, 0u);
}

TEST_F(HostileMember, ACrowdBehindNatsThatFewCouldKnockAtFaresNoBetter) {
  every(100ms, 5s, [&] { invent(Reach::symmetric); });
  EXPECT_EQ(most_made_up(), 0u);
  EXPECT_TRUE(all_know_each_other());
}

TEST_F(HostileMember, AnsweringForItsCrowdFromOneAddressGainsLittle) {
  const GreetingSeal seal{network.invitation.secret};
  network.tap = [&](const Network::Packet& packet) {
    const auto opened = packet.to == network[kLiar].address ? seal.open(packet.bytes) : std::nullopt;
    const Knock* knock = opened ? std::get_if<Knock>(&opened->greeting) : nullptr;
    if (!knock || knock->to == liar().self.run()) return;
    Datagram answer;
    seal.seal(Answer{knock->to, knock->from, knock->sent_at, false, packet.from}, 0, answer);
    network.inject({packet.to, packet.from, {answer.view().begin(), answer.view().end()}}, 20ms);
  };
  every(100ms, 5s, [&] { invent(Reach::open); });
  EXPECT_LE(most_made_up(), kMembers);
}

TEST_F(HostileMember, ADoorWhoseDirectoryItHasFilledStillLetsANewcomerIn) {
  Mesh::Parts& door = *network[0].mesh->parts_;
  // As if it had shaken hands for each.
  for (size_t i = 0; i < kMaxMembers; ++i) {
    door.gossip.admit(network.clock(0), made_up(Reach::open));
    door.propagate(network.clock(0));
    while (network[0].mesh->poll_event()) continue;
  }
  network.invitation.doors.resize(1);
  const size_t host = network.add({.nat = Reach::cone});
  EXPECT_LT(network.run_until([&] { return network.link(0, host).up; }, 1s), 1s);
  for (size_t other = 1; other < kMembers; ++other) EXPECT_TRUE(network.peer(0, other)) << other;
}

TEST_F(HostileMember, RumoursOfMembersThatItNeverSendsHoldUpNoRealNews) {
  const auto spread = [&] {
    for (size_t i = 0; i < 10 * kMembers; ++i) {
      Have have;
      while (have.rumours.size() < kMaxListed) have.rumours.push_back({any_run(), 1});
      say(i % kMembers, have);
    }
  };
  every(100ms, 1s, spread);
  network.add({.nat = Reach::cone});
  every(100ms, 2s, spread);
  EXPECT_TRUE(all_know_each_other());
}

TEST_F(HostileMember, EndlessRequestsCostAFewHundredthsOfAnUplink) {
  Want everybody;
  for (size_t host = 0; host < kMembers; ++host) everybody.runs.push_back(network[host].mesh->self().run);
  const PassedKnock knock{{any_run(), network[0].mesh->self().run}, Address::v4(0xcb007101, 666), 1};
  for (const MeshMessage& request : {MeshMessage{AskIntroductions{true}}, {everybody}, {Digest{}}, {knock}}) {
    const auto ask = [&] {
      for (int i = 0; i < 500; ++i) say(0, request);
    };
    every(100ms, 1s, ask);
    EXPECT_LT(share_of_upload_in(0, 2s, ask), 0.04) << request.index();
  }
  EXPECT_TRUE(all_know_each_other());
}

TEST_F(HostileMember, SoDoEndlessRequestsForALoad) {
  for (const Rate rate : {Rate{}, Rate::from_kbps(60'000)}) {
    const auto ask = [&] { say(0, AskLoad{300ms, rate}); };
    every(100ms, 5s, ask);
    EXPECT_LT(share_of_upload_in(0, 20s, ask), 0.04) << rate.kbps();
  }
}

TEST_F(HostileMember, WhatItSaysAfterClosingItsLinkIsNotHeard) {
  int knocks = 0;
  const GreetingSeal seal{network.invitation.secret};
  const Mesh::Parts& victim = *network[0].mesh->parts_;
  network.tap = [&](const Network::Packet& packet) {
    const auto opened = packet.from.has_ip_of(network[0].address) ? seal.open(packet.bytes) : std::nullopt;
    const Knock* knock = opened ? std::get_if<Knock>(&opened->greeting) : nullptr;
    knocks += knock && knock->is_dial_back() && knock->to == liar().self.run();
  };
  network.loss = 0;
  network.run_for(200ms);
  knocks = 0;
  say(0, Close{});
  say(0, DialBack{DialBack::asked});
  const Peer closer = network.peer(0, kLiar).value();
  ASSERT_LT(network.run_until([&] { return !victim.links.address(closer); }, 1s), 1s);
  network.run_for(50ms);
  EXPECT_EQ(knocks, 0);
}

// Believed, it would have everybody report knocks that their firewalls drop.
TEST_F(HostileMember, ClosesNoDoorBySayingThatDialBacksArrived) {
  for (size_t host = 0; host < kMembers; ++host) {
    network[host].usual_port_only = true;
    network.start(host);
  }
  network[kLiar].usual_port_only = true;
  network.run_for(5s);
  every(1s, 40s, [&] {
    for (size_t host = 0; host < kMembers; ++host) {
      say(host, DialBack{DialBack::asked});
      say(host, DialBack{DialBack::arrived});
    }
  });
  for (size_t host = 0; host < kMembers; ++host) {
    if (network[host].spec.nat != Reach::open) continue;
    EXPECT_NE(network[host].mesh->self().reach, Reach::cone) << host;
  }
}

// A swamped node passes on little news, and does not try its uplink.
TEST_F(HostileMember, CannotMakeAThinDoorFeelSwamped) {
  Mesh::Parts& door = *network[0].mesh->parts_;
  network[0].mesh->set_strength(network.clock(0), Rate::from_kbps(1500));
  network[0].mesh->set_pace(Rate::from_kbps(1200));
  Want few;
  for (size_t host = 1; host <= 4; ++host) few.runs.push_back(network[host].mesh->self().run);
  int swamped = 0;
  every(450ms, 45s, [&] {
    swamped += door.links.is_swamped(network.clock(0));
    for (int i = 0; i < 25; ++i) say(0, PathCheck{.sent_to = network[0].address});
    for (int i = 0; i < 12; ++i) say(0, few);
  });
  EXPECT_EQ(swamped, 0);
}

TEST_F(HostileMember, AnnouncingItselfWithoutEndCostsTheOthersLittle) {
  const auto flicker = [&] {
    for (size_t i = 0; i < 100; ++i) {
      liar().self.set_tracks(i % 2 == 0, false);
      liar().self.publish(network.clock(kLiar));
      say(1, liar().self.announced());
    }
  };
  EXPECT_LT(share_of_upload_in(1, 3s, flicker), 0.01);
}

TEST_F(HostileMember, ItsEndlessAnnouncementsHoldUpNobodyElses) {
  std::vector<size_t> honest;
  for (size_t more = 0; more < kMembers; ++more) network.add({.access = 1ms});
  for (size_t host = 0; host < network.size(); ++host) {
    if (host != kLiar) honest.push_back(host);
  }
  network[kLiar].wants.insert(honest.begin(), honest.end());
  network.run_for(12s);
  bool on = false;
  const auto flicker = [&] {
    liar().self.set_tracks(on = !on, false);
    liar().self.publish(network.clock(kLiar));
    for (const size_t host : honest) say(host, liar().self.announced());
  };
  every(50ms, 5s, flicker);
  for (const size_t host : honest) network[host].mesh->set_tracks(network.clock(host), true, true);
  every(50ms, 700ms, flicker);
  for (const size_t host : honest) {
    for (const size_t other : honest) {
      if (host == other) continue;
      EXPECT_TRUE(network[host].mesh->member(network.peer(host, other).value()).microphone)
          << host << " " << other;
    }
  }
}

TEST_F(HostileMember, AnHonestOneThatKeepsChangingIsStillUpToDateEverywhere) {
  bool on = false;
  every(20ms, 10s, [&] { network[7].mesh->set_tracks(network.clock(7), on = !on, false); });
  network[7].mesh->set_tracks(network.clock(7), true, true);
  network.run_for(700ms);
  for (size_t host = 0; host < kMembers; ++host) {
    if (host == 7) continue;
    EXPECT_TRUE(network[host].mesh->member(*network.peer(host, 7)).microphone) << host;
  }
}

TEST_F(HostileMember, ItsWordAloneChangesNobodysAddress) {
  uint32_t lies = 0;
  for (const bool keeps_ip : {false, true}) {
    every(100ms, 4s, [&] {
      for (size_t host = 0; host < kMembers; ++host) {
        const Mesh& mesh = *network[host].mesh;
        ASSERT_TRUE(mesh.seen_at()->has_ip_of(network[host].address)) << host;
        ASSERT_NE(mesh.seen_at()->port, 6666) << host;
        ASSERT_EQ(mesh.self().reach, network[host].spec.nat) << host;
        say(host, PathCheck{1, keeps_ip ? Address{network[host].address.ip, 6666}
                                        : Address::v4(0xcb007101 + lies++ / 600, 6666)});
      }
    });
  }
}

TEST_F(HostileMember, CanNeitherChangeAnothersAnnouncementNorHaveItGivenUp) {
  const OwnAnnouncement& victim = network[7].mesh->parts_->self;
  every(200ms, 20s, [&] {
    Announcement changed = victim.announced();
    ++changed.version;
    changed.stage = Announcement::Stage::left;
    say(0, changed);
    changed.sign(liar().self.identity(), liar().self.meeting());
    say(1, changed);
    say(2, Have{{{victim.run(), victim.announced().version, true}}});
    ASSERT_TRUE(all_know_each_other());
  });
}

// It announces a member's address as its own, and says that it held each timing for nearly all of the round
// trip.
struct FalseColleague : HostileMember {
  bool is_taken_for_one(size_t poser, size_t victim) {
    Mesh::Parts& parts = *network[poser].mesh->parts_;
    network[poser].wants = {victim};
    network.run_for(2s);
    network[poser].backdates = {
        network[poser].mesh->parts_->links.address(*network.peer(poser, victim)).value(),
        network.link(poser, victim).base_rtt - 1ms};
    bool taken = false;
    every(100ms, 15s, [&] {
      parts.self.set_reach(Reach::open, false, {{network[victim].address.ip, 9}, network[poser].address});
      parts.propagate(network.clock(poser));
      taken |= !network[victim].mesh->on_site().empty();
    });
    EXPECT_LT(network.link(victim, poser).base_rtt, 8ms) << "the lie was not believed";
    return taken;
  }
};

TEST_F(FalseColleague, OnTheInternetIsNotBelievedHoweverNear) {
  const size_t victim = network.add({.access = 0ms, .nat = Reach::cone});
  const size_t poser = network.add({.access = 0ms});
  network.run_for(2s);
  EXPECT_FALSE(is_taken_for_one(poser, victim));
}

TEST_F(FalseColleague, AtTheFarEndOfACompanysTunnelIsNotBelievedEither) {
  network.lan_delay = 20ms;
  const size_t victim = network.add({.nat = Reach::cone});
  const size_t poser = network.add({.nat = Reach::cone, .lan_of = victim});
  network.run_for(2s);
  EXPECT_FALSE(is_taken_for_one(poser, victim));
}

// The others have forgotten the last call, in which everybody announced itself often, and have begun again.
struct OldAnnouncements : HostileMember {
  void SetUp() override {
    HostileMember::SetUp();
    for (int change = 0; change < 10; ++change, network.run_for(100ms)) {
      for (size_t host = 0; host < kMembers; ++host)
        network[host].mesh->set_tracks(network.clock(host), false, change % 2 == 1);
    }
    network.run_for(1s);
    for (size_t host = 0; host < kMembers; ++host)
      old.push_back(network[host].mesh->parts_->self.announced());
    network[kLiar].paused = true;
    for (size_t host = 0; host < kMembers; ++host) network.crash(host);
    network.run_for(60s);
    for (size_t host = 0; host < kMembers; ++host) network.start(host);
    network.run_for(10s);
    ASSERT_TRUE(the_living_know_each_other());
  }

  bool the_living_know_each_other() const {
    for (size_t host = 0; host < kMembers; ++host) {
      for (size_t other = 0; other < kMembers; ++other) {
        if (host != other && !network.peer(host, other)) return false;
      }
    }
    return true;
  }

  void expect_nobody_displaced(Duration lasting) {
    bool displaced = false;
    every(10ms, lasting, [&] { displaced |= !the_living_know_each_other(); });
    EXPECT_FALSE(displaced);
  }

  std::vector<Announcement> old;
};

TEST_F(OldAnnouncements, InALaptopThatWakesDisplaceNobodyAndItSoonKnowsTheLiving) {
  network.resume(kLiar);
  expect_nobody_displaced(3s);
  EXPECT_TRUE(network.everyone_knows_everyone());
}

// It need not wait until their owners have heard of the old runs, and named them.
TEST_F(OldAnnouncements, InALaptopThatWakesGiveWayToRunsThatDoNotNameThem) {
  network.resume(kLiar);
  liar().vigil.handle_timeout(network.clock(kLiar));
  const Announcement& living = network[7].mesh->parts_->self.announced();
  ASSERT_TRUE(living.earlier_runs.empty());
  liar().directory.learn(network.clock(kLiar), living);
  EXPECT_TRUE(liar().directory.find(living.member.run));
}

TEST_F(OldAnnouncements, ThatAreReplayedWithFalseSuspicionsDisplaceNobody) {
  network[kLiar].paused = false;
  network.start(kLiar);
  network.run_for(3s);
  for (size_t host = 0; host < kMembers; ++host) {
    const size_t told = (host + 1) % kMembers;
    const Announcement& living = network[host].mesh->parts_->self.announced();
    say(told, Have{{{living.member.run, living.version, true}}});
    say(told, old[host]);
  }
  expect_nobody_displaced(5s);
}

// It has kept announcements of more of a member's runs than one announcement can name.
TEST_F(HostileMember, AFloodOfOldRunsHidesAMemberThatRestartsOnlyUntilItsLastRunIsSuspected) {
  constexpr size_t kVictim = 7;
  std::vector<Announcement> old;
  for (Version version = 1000; version < 1008; ++version) {
    const OwnAnnouncement& victim = network[kVictim].mesh->parts_->self;
    Announcement& earlier = old.emplace_back(victim.announced());
    earlier.member.run = any_run();
    earlier.version = version;
    earlier.sign(victim.identity(), victim.meeting());
  }
  // Too many for it to shake hands with all, which would settle the matter.
  for (int i = 0; i < 60; ++i) network.add({.region = i % 3, .nat = Reach::cone});
  network.run_for(4s);
  network.start(kVictim);
  // Just after it has heard of the run that the others list, and before it can say so.
  Mesh::Parts& victim = *network[kVictim].mesh->parts_;
  network.run_until([&] { return !victim.directory.departed().empty(); }, 1s);
  ASSERT_TRUE(victim.self.announced().earlier_runs.empty());
  for (const Announcement& earlier : old)
    victim.gossip.handle(network.clock(kVictim), victim.links.up().front(), earlier);
  EXPECT_LT(network.run_until([&] { return bool{all_know_each_other()}; }, 30s), 8s);
}

// Nothing at all is heard from the member for longer than a suspicion may go unanswered.
TEST_F(HostileMember, AMemberThatAnOldRunDisplacedWhileItWasPausedIsSoonBack) {
  constexpr size_t kVictim = 7;
  const OwnAnnouncement& victim = network[kVictim].mesh->parts_->self;
  Announcement earlier = victim.announced();
  earlier.member.run = any_run();
  earlier.version = 1000;
  earlier.sign(victim.identity(), victim.meeting());
  network[kVictim].paused = true;
  say(0, Have{{{victim.run(), victim.announced().version, true}}});
  network.run_for(3500ms);
  say(0, earlier);
  network.run_for(500ms);
  network.resume(kVictim);
  EXPECT_LT(network.run_until([&] { return bool{all_know_each_other()}; }, 30s), 2s);
}

TEST(ANodeThatHasAnsweredVeryManyAddresses, CanStillProveThatItIsOpenWhenItMoves) {
  Network network;
  for (int i = 0; i < 4; ++i) network.add({});
  const size_t host = network.add({.nat = Reach::cone});
  network.run_for(5s);
  Mesh& mesh = *network[host].mesh;
  ASSERT_EQ(mesh.self().reach, Reach::cone);
  for (uint32_t i = 0; i < 20'000; ++i) {
    mesh.parts_->greeter.knock(kAnyRun, Address::v4(0xcb000000 + i, 666));
    for (Datagram out; mesh.poll_transmit(network.clock(host), out);) continue;
  }
  network.run_for(12min);

  network[host].spec.nat = Reach::open;
  network.move(host);
  for (int i = 0; i < 5; ++i, network.run_for(2s)) network[network.add({})].wants = {host};
  EXPECT_LT(network.run_until([&] { return mesh.self().reach == Reach::open; }, 30s), 30s);
}

}  // namespace
}  // namespace tidemesh::test
