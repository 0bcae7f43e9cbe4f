#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

using testing::HasSubstr;

const Action kLock{.verb = Action::Verb::door, .door = DoorMode::locked};

class Doors : public Room {
 protected:
  Doors() { gather(ada, bo, cy); }
  void heal() {
    for (Laptop* each : {&ada, &bo, &cy, &di, &mal}) each->side = 0;
    pass(30s);
  }
  void leave(Laptop& own) {
    own.run->meeting.leave(now);
    pass(200ms);
    own.run->mesh.leave(now);
    pass(200ms);
    stop(own);
  }
  // Mal comes after the order, by way of Cy, who has not heard of it.
  void let_mal_slip_past(const Action& action) {
    cy.side = mal.side = 1;
    order(ada, action);
    pass(1s);
    start(mal);
    pass(60s);
    ASSERT_EQ(standing(mal, cy), Standing::admitted);
    heal();
  }
};

TEST_F(Doors, ASecondLockDoesNotLetInWhomTheFirstShutOut) {
  let_mal_slip_past(kLock);
  expect_everywhere(mal, Standing::locked_out);
  order(ada, kLock);
  pass(5s);
  expect_everywhere(mal, Standing::locked_out);
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Doors, NorDoesASecondNewLink) {
  let_mal_slip_past({Verb::new_link});
  expect_everywhere(mal, Standing::waiting);
  order(ada, {Verb::new_link});
  pass(5s);
  expect_everywhere(mal, Standing::waiting);
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Doors, SomebodyWhoHasLeftStaysOutThoughAnEarlierRunCrashed) {
  stop(cy);
  gather(cy);
  leave(cy);
  order(ada, kLock);
  expect_everywhere(cy, Standing::locked_out);
}

TEST_F(Doors, SomebodyWhoHasCrashedComesBackThoughAnEarlierRunLeft) {
  leave(cy);
  cy.ahead_ms = -static_cast<int64_t>(kHour);
  gather(cy);
  stop(cy);
  pass(60s);
  order(ada, kLock);
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Doors, SoDoesSomebodyWhoHadBeenInSinceYesterday) {
  for (Laptop* each : {&ada, &bo, &cy}) each->run->meeting.set_date(now, today() + kDay);
  pass(10s);
  stop(cy);
  pass(150s);
  order(ada, kLock);
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Doors, AnOrganiserWhoIsCutOffNeitherDismissesNorReplacesTheLinkUnlessItInsists) {
  order(ada, Verb::appoint, bo);
  ada.side = 1;
  order(bo, kLock);
  for (const Duration wait : {5s, 60s}) {
    pass(wait);
    for (const Action& action : {Action{Verb::dismiss, bo.id.to_string()}, Action{Verb::new_link}}) {
      const Result<EntryId> outcome = act(ada, action);
      ASSERT_FALSE(outcome);
      EXPECT_THAT(outcome.error().message, HasSubstr("--now"));
    }
  }
  heal();
  order(ada, Verb::dismiss, bo);
  EXPECT_EQ(door_mode(cy.log()), DoorMode::locked);
}

TEST_F(Doors, NorDoesOneWhoseDiskShowsNobodyElse) {
  stop_all();
  ada.disk.clear();
  start(ada, true);
  pass(6s);
  EXPECT_FALSE(act(ada, {Verb::new_link}));
  gather(bo);
  order(ada, {Verb::new_link});
  expect_everywhere(cy, Standing::admitted);
}

TEST_F(Doors, OneWhoHasJustRemovedAllTheOthersNeedNotInsist) {
  for (const Laptop* each : {&bo, &cy}) order(ada, Verb::remove, *each);
  pass(20s);
  order(ada, {Verb::new_link});
}

TEST_F(Doors, WhatADismissedChairOrderedStaysVoidWhenItIsAppointedAgain) {
  gather(di, mal);
  order(ada, Verb::appoint, bo);
  order(bo, Verb::mute, di);
  order(ada, Verb::remove, mal);
  order(ada, kLock);
  bo.side = cy.side = 1;
  order(ada, Verb::dismiss, bo);
  order(bo, {.verb = Verb::door, .door = DoorMode::open});
  order(bo, Verb::admit, mal);
  ASSERT_EQ(standing(mal, cy), Standing::admitted);
  stop(cy);
  heal();
  order(ada, Verb::appoint, bo);
  order(bo, {.verb = Verb::title, .text = "Back"});
  gather(cy);
  expect_everywhere(mal, Standing::removed);
  EXPECT_EQ(door_mode(di.log()), DoorMode::locked);
  EXPECT_TRUE(is_muted(cy.log(), di.id));
  EXPECT_EQ(cy.run->meeting.view(now).title, "Back");
  expect_same_orders(ada, bo, cy, di);
}

}  // namespace
}  // namespace tidemesh::meeting
