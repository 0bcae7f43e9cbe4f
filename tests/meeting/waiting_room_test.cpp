#include "meeting/gathering.h"

namespace tidemesh::meeting {
namespace {

using Verb = Action::Verb;

// Ten members, of whom the first two chair. Eight wait behind firewalls, by a link that names one door.
class WaitingBehindFirewalls : public Gathering {
 protected:
  static constexpr size_t kMembers = 10;

  void gather(size_t door) {
    while (machines.size() < kMembers) add();
    ASSERT_TRUE(act(machines[0], {.verb = Verb::appoint, .who = machines[1].id().to_string()}));
    ASSERT_TRUE(act(machines[0], {.verb = Verb::door, .door = DoorMode::waiting_room}));
    while (machines.size() < kMembers + 8) {
      Machine& waiter = machines.emplace_back(static_cast<uint8_t>(machines.size()));
      waiter.only_door = &machines[door];
      waiter.firewalled = true;
      start(waiter);
      run_for(500ms);
    }
    run_for(5s);
  }

  std::ranges::subrange<std::deque<Machine>::iterator> waiters() {
    return {machines.begin() + kMembers, machines.end()};
  }

  void expect_all_come_in() {
    EXPECT_EQ(machines[1].run->mesh.outsiders().size(), waiters().size());
    ASSERT_TRUE(act(machines[1], {.verb = Verb::admit, .all = true}));
    run_for(15s);  // these lines are unmeasured, so orders go at the least pace
    for (Machine& waiter : waiters()) EXPECT_EQ(waiter->standing(now), Standing::admitted) << +waiter.number;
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
