// What the record says of those who were at a node that was alone, or cut off.

#include "meeting/history_rig.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

class AHostApart : public Room {
 protected:
  Pass come_to(Laptop& host) {
    Pass pass{guest.id(), RunTag{++arrivals}, host.run->mesh.self().run, today(), "Guest"};
    pass.signature = guest.sign(pass.signed_part(key, host.id));
    host.run->meeting.host(now, {pass});
    return pass;
  }
  void call_on(Laptop& host) {
    const Pass given = come_to(host);
    pass(8s);
    host.run->meeting.host(now, {given, Hosting::Stage::gone}, End::goodbye);
    pass(3s);
  }
  void set_door(DoorMode mode) {
    order(ada, {.verb = Verb::door, .door = mode});
    pass(10s);
  }
  void serve_a_stranger_beyond_a_lock() {
    gather(ada, bo, cy, di);
    cy.side = di.side = 1;
    set_door(DoorMode::locked);
    call_on(cy);
    stop(cy);
  }

  const Identity guest{Seed{1, 7}};
  uint32_t arrivals = 0;
};

TEST_F(AHostApart, MarksAStrangerThoughTheDoorHasSinceBeenLockedAgain) {
  serve_a_stranger_beyond_a_lock();
  stop(di);
  for (const DoorMode mode : {DoorMode::open, DoorMode::locked, DoorMode::open}) set_door(mode);
  cy.side = 0;
  gather(cy);
  pass(20s);
  EXPECT_FALSE(rows_of(guest.id(), bo.run->meeting).at(0).admitted);
  for (const Attendee& row : bo.run->meeting.attendance())
    EXPECT_EQ(row.admitted, row.id != guest.id()) << row.name;
}

TEST_F(AHostApart, ThatNeverHearsOfTheLockHasAChairMarkTheStranger) {
  serve_a_stranger_beyond_a_lock();
  di.side = 0;
  pass(90s);
  EXPECT_FALSE(rows_of(guest.id(), bo.run->meeting).at(0).admitted);
  for (const Attendee& row : bo.run->meeting.attendance())
    EXPECT_EQ(row.admitted, row.id != guest.id()) << row.name;
}

TEST_F(AHostApart, GoesOnNotingItsGuestsAfterTheOnlyOtherNodeHasCrashed) {
  gather(ada, bo);
  come_to(ada);
  stop(bo);
  pass(3min);
  stop(ada);
  const Date crashed = today();
  gather(ada);
  EXPECT_GE(rows_of(guest.id(), ada.run->meeting).at(0).left, crashed - 15'000);
}

TEST_F(AHostApart, ThatOnlyRelaysEndsNoGuestsVisitAtAnEarlierCut) {
  gather(ada, bo, cy, di);
  cy.run->meeting.set_joined(now, false);
  come_to(cy);
  pass(5s);
  cy.side = 1;
  pass(1min);
  cy.side = 0;
  pass(6min);
  stop(cy);
  const Date crashed = today();
  pass(2min);
  EXPECT_GE(rows_of(guest.id(), ada.run->meeting).at(0).left, crashed - 15'000);
}

TEST_F(AHostApart, ThatIsFirstInAttendsOnceItTakesPart) {
  gather(ada, bo);
  stop_all();
  now += 24h;
  gather(bo);
  EXPECT_EQ(rows_of(bo.id, bo.run->meeting).size(), 1U);
  call_on(bo);
  EXPECT_EQ(rows_of(bo.id, bo.run->meeting).size(), 2U);
}

TEST_F(AHostApart, ThatIsRemovedWithoutHidingHidesNoGuestWhomAHiddenOneAlsoServed) {
  gather(ada, bo, cy, di);
  call_on(cy);
  call_on(di);
  order(ada, {.verb = Verb::remove, .who = cy.id.to_string(), .hide = true});
  order(ada, Verb::remove, di);
  EXPECT_FALSE(bo.log().is_hidden(guest.id()));
  order(ada, {.verb = Verb::remove, .who = di.id.to_string(), .hide = true});
  EXPECT_TRUE(bo.log().is_hidden(guest.id()));
}

}  // namespace
}  // namespace tidemesh::meeting
