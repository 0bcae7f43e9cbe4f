#include "meeting/gathering.h"

namespace tidemesh::meeting {
namespace {

using Verb = Action::Verb;

// Ten members, of whom the first two chair. Eight wait behind firewalls, by a link that names one door.
class WaitingBehindFirewalls : public Gathering {
 protected:
  static constexpr size_t kMembers = 10;

  void open_waiting_room() {
    while (machines.size() < kMembers) add();
    ASSERT_TRUE(act(machines[0], {.verb = Verb::appoint, .who = machines[1].id().to_string()}));
    ASSERT_TRUE(act(machines[0], {.verb = Verb::door, .door = DoorMode::waiting_room}));
  }

  void come(size_t door, Duration apart, bool symmetric = false) {
    while (machines.size() < kMembers + 8) {
      Machine& waiter = machines.emplace_back(static_cast<uint8_t>(machines.size()));
      waiter.only_door = &machines[door];
      waiter.firewalled = true;
      waiter.symmetric = symmetric;
      start(waiter);
      run_for(apart);
    }
  }

  // Only the first few are open.
  void gather_members_behind_firewalls(size_t open) {
    while (machines.size() < kMembers) {
      Machine& member = machines.emplace_back(static_cast<uint8_t>(machines.size()));
      member.firewalled = machines.size() > open;
      if (machines.size() > 1) member.only_door = &machines[0];
      start(member);
      run_for(3s);
    }
    run_for(30s);
  }

  void gather(size_t door) {
    open_waiting_room();
    come(door, 500ms);
    run_for(5s);
  }

  std::ranges::subrange<std::deque<Machine>::iterator> waiters() {
    return {machines.begin() + kMembers, machines.end()};
  }

  void expect_all_come_in(Duration within = 15s) {
    EXPECT_EQ(machines[1].run->mesh.outsiders().size(), waiters().size());
    ASSERT_TRUE(act(machines[1], {.verb = Verb::admit, .all = true}));
    run_for(within);  // these lines are unmeasured, so orders go at the least pace
    for (Machine& waiter : waiters()) EXPECT_EQ(waiter->standing(now), Standing::admitted) << +waiter.number;
  }

  // At whatever point of the members' rounds they come.
  void lose_the_door_after(Duration time) {
    for (Duration phase = 0ms; phase < 2s; phase += 250ms) {
      SCOPED_TRACE(to_ms(phase));
      machines.clear();
      open_waiting_room();
      run_for(phase);
      come(0, 0ms);
      run_for(time);
      machines[0].run.reset();
      run_for(30s);
      expect_all_come_in();
    }
  }
};

TEST_F(WaitingBehindFirewalls, TheyComeInAfterTheOnlyDoorHasCrashed) {
  gather(0);
  machines[0].run.reset();
  run_for(1min);
  expect_all_come_in();
}

TEST_F(WaitingBehindFirewalls, AlsoIfThatDoorWasNoChair) {
  gather(5);
  machines[5].run.reset();
  run_for(1min);
  expect_all_come_in();
}

TEST_F(WaitingBehindFirewalls, AlsoIfAllOtherMembersGoOneAfterAnother) {
  gather(0);
  for (size_t member = 0; member < kMembers; ++member) {
    if (member == 1) continue;
    machines[member].run.reset();
    run_for(20s);
  }
  expect_all_come_in();
}

TEST_F(WaitingBehindFirewalls, AlsoIfItGoesSoonAfterTheyCame) { lose_the_door_after(2500ms); }

TEST_F(WaitingBehindFirewalls, DISABLED_AlsoIfItGoesASecondAfterTheyCame) { lose_the_door_after(1s); }

TEST_F(WaitingBehindFirewalls, AlsoFromBehindSymmetricNatsIfOneOtherMemberIsOpen) {
  gather_members_behind_firewalls(2);
  open_waiting_room();
  come(0, 500ms, true);
  run_for(5s);
  machines[0].run.reset();
  run_for(1min);
  expect_all_come_in(40s);  // all eight get their orders from that one
}

// Such a member suspects those whom it watches, and they get no gossip.
TEST_F(WaitingBehindFirewalls, TheyStayListedThoughMembersAreCutOffForAWhile) {
  gather(0);
  for (size_t member = 2; member < kMembers; ++member) {
    machines[member].side = 1;
    run_for(member % 2 ? 16s : 40s);
    machines[member].side = 0;
    run_for(5s);
  }
  run_for(30s);
  expect_all_come_in();
}

TEST_F(WaitingBehindFirewalls, TheyLearnOfNobodyButTheirDoorAndTwoMore) {
  gather(0);
  run_for(2min);
  for (Machine& waiter : waiters()) {
    const Mesh& mesh = waiter.run->mesh;
    EXPECT_LE(mesh.members().size() + mesh.outsiders().size(), 3u);
  }
}

// Each run has another place on the ring, and a new key costs nothing.
TEST_F(WaitingBehindFirewalls, NorOfMoreByComingAgainAndAgain) {
  gather(5);
  std::set<PeerId> met;
  Machine* waiter = &machines.back();
  for (int turn = 0; turn < 12; ++turn) {
    waiter->run.reset();
    if (turn % 2) waiter = &machines.emplace_back(static_cast<uint8_t>(machines.size()));
    waiter->only_door = &machines[5];
    start(*waiter);
    run_for(8s);
    const Mesh& mesh = waiter->run->mesh;
    for (const Peer peer : mesh.members()) met.insert(mesh.member(peer).id);
    for (const Peer peer : mesh.outsiders()) met.insert(mesh.member(peer).id);
  }
  EXPECT_LE(met.size(), 3u);
}

TEST_F(WaitingBehindFirewalls, ACrowdOfThemComesInTooAndThoseWhoCrashedWithTheirDoorAreGivenUp) {
  gather(5);
  while (machines.size() < kMembers + 40) {
    Machine& waiter = machines.emplace_back(static_cast<uint8_t>(machines.size()));
    waiter.only_door = &machines[5];
    waiter.firewalled = true;
    start(waiter);
    run_for(500ms);
  }
  run_for(10s);
  machines[5].run.reset();
  for (size_t each = kMembers; each < machines.size(); each += 2) machines[each].run.reset();
  run_for(1min);
  EXPECT_EQ(machines[1].run->mesh.outsiders().size(), 20u);
  ASSERT_TRUE(act(machines[1], {.verb = Verb::admit, .all = true}));
  run_for(40s);
  for (size_t each = kMembers + 1; each < machines.size(); each += 2)
    EXPECT_EQ(machines[each]->standing(now), Standing::admitted) << each;
}

}  // namespace
}  // namespace tidemesh::meeting
