// A node stays for its telephone callers after its user has left, and then crashes.

#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

class AnAbsentUser : public Room {
 protected:
  void SetUp() override {
    gather(ada, bo, cy);
    bridge().stay_for_callers(now);
    bridge().set_joined(now, false);
    pass(2s);
  }
  Meeting& bridge() { return cy.run->meeting; }
  void set_door(DoorMode door) { order(ada, {.verb = Verb::door, .door = door}); }
  // Its user joins at once, as with --name.
  void crash() {
    stop(cy);
    gather(cy);
  }
  bool is_listed() const { return ada.run->meeting.roster().find(cy.id) != nullptr; }
  void expect_only_the_node_in(Standing user) {
    EXPECT_EQ(bridge().view(now).standing, user);
    EXPECT_FALSE(act(cy, {.verb = Verb::say, .text = "I am back"}));
    EXPECT_FALSE(bridge().may(Deed::watch));
    EXPECT_FALSE(is_listed());
    EXPECT_TRUE(bridge().serves_guests());
    expect_everywhere(cy, Standing::admitted);
  }
};

TEST_F(AnAbsentUser, PassesNoLockByACrash) {
  set_door(DoorMode::locked);
  crash();
  expect_only_the_node_in(Standing::locked_out);
  EXPECT_EQ(std::ranges::count(ada.run->meeting.attendance(), cy.id, &Attendee::id), 1);

  order(ada, Verb::admit, cy);
  pass(2s);
  EXPECT_TRUE(is_listed());
}

TEST_F(AnAbsentUser, NorOneThatCameWhileTheNodeWasDownAndLostItsFolder) {
  stop(cy);
  cy.disk.clear();
  set_door(DoorMode::waiting_room);
  gather(cy);
  expect_only_the_node_in(Standing::waiting);
  EXPECT_EQ(ada.run->meeting.view(now).waiting.size(), 1);
}

TEST_F(AnAbsentUser, NorByAStopAfterThat) {
  set_door(DoorMode::locked);
  crash();
  bridge().leave(now);
  pass(2s);
  crash();
  EXPECT_FALSE(act(cy, {.verb = Verb::say, .text = "I am back"}));
}

TEST_F(AnAbsentUser, WhoIsBackBeforeALockStaysInThroughCrashes) {
  crash();
  set_door(DoorMode::locked);
  pass(2s);
  EXPECT_TRUE(is_listed());
  crash();
  EXPECT_TRUE(is_listed());
  EXPECT_TRUE(act(cy, {.verb = Verb::say, .text = "I am back"}));
}

}  // namespace
}  // namespace tidemesh::meeting
