// Badges from runs of which the chair who closed had never heard, though another chair bore out their dates.

#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

class UnknownRuns : public Room, public testing::WithParamInterface<Action::Verb> {
 protected:
  void SetUp() override {
    gather(ada, bo, cy, di);
    order(ada, Verb::appoint, bo);
    for (Laptop* each : {&bo, &cy}) stop(*each);
    pass(20s);
  }
  void close() { order(ada, {.verb = GetParam(), .door = DoorMode::locked}); }
};

// They are slow by more than their earlier runs' age, or by less.
TEST_P(UnknownRuns, PassNoStrangerThoughAnIssuerAndAChairAreEquallySlow) {
  close();
  for (const int64_t slow_ms : {15'000, 120'000}) {
    stop_all();
    Laptop& stranger = laptop("Stranger");
    const Bytes ignorant = cy.disk;
    bo.ahead_ms = cy.ahead_ms = stranger.ahead_ms = -slow_ms;
    gather(bo, cy, stranger);
    ASSERT_EQ(standing(stranger, cy), Standing::admitted);
    stop_all();
    bo.ahead_ms = cy.ahead_ms = 0;
    gather(ada, cy, di);
    pass(10s);
    expect_everywhere(stranger, Standing::waiting);
    stop(cy);
    cy.disk = ignorant;
  }
}

TEST_P(UnknownRuns, KeepTheirPeopleInAtEveryMomentAsACutHeals) {
  bo.side = cy.side = mal.side = 1;
  gather(bo, cy, mal);
  pass(10s);
  close();
  pass(5s);
  bo.side = cy.side = mal.side = 0;
  bool was_put_out = false;
  pass(40s, [&] {
    for (const Laptop* at : {&bo, &cy, &mal}) was_put_out |= standing(mal, *at) != Standing::admitted;
  });
  EXPECT_FALSE(was_put_out);
  expect_same_orders(ada, bo, cy, mal);
  expect_everywhere(mal, Standing::admitted);

  for (Laptop* each : {&bo, &cy}) stop(*each);
  pass(5s);
  expect_everywhere(mal, Standing::admitted);
}

using KnownRuns = Room;

TEST_F(KnownRuns, PassNoStrangerByADateThatOneChairBoreOutAndAnotherDidNot) {
  bo.ahead_ms = cy.ahead_ms = mal.ahead_ms = -120'000;
  gather(ada, bo, cy, di);
  order(ada, Verb::appoint, bo);
  pass(10s);
  bo.side = cy.side = mal.side = 1;
  pass(10s);
  order(ada, {.verb = Verb::door, .door = DoorMode::locked});
  pass(10s);
  gather(mal);
  for (Laptop* each : {&bo, &cy, &mal}) stop(*each);
  bo.ahead_ms = cy.ahead_ms = bo.side = cy.side = 0;
  gather(bo, cy);
  pass(10s);
  EXPECT_NE(standing(mal, ada), Standing::admitted);
}

// Neither Cy's run nor the deputy's ever has a link to Ada, who hears of them from Di.
TEST_F(KnownRuns, DISABLED_NorByADateThatTheClosingsChairNeverSaw) {
  gather(ada, bo, di);
  order(ada, Verb::appoint, bo);
  stop(bo);
  pass(20s);
  bo.ahead_ms = cy.ahead_ms = mal.ahead_ms = -120'000;
  bo.side = cy.side = mal.side = 1;
  gather(bo, cy);
  for (const int side : {1, 0}) {
    di.side = side;
    pass(10s);
  }
  order(ada, {.verb = Verb::door, .door = DoorMode::locked});
  pass(10s);
  gather(mal);
  for (Laptop* each : {&bo, &cy, &mal}) stop(*each);
  bo.ahead_ms = cy.ahead_ms = bo.side = cy.side = 0;
  gather(bo, cy);
  pass(10s);
  EXPECT_NE(standing(mal, ada), Standing::admitted);
}

INSTANTIATE_TEST_SUITE_P(AtTheDoor, UnknownRuns, testing::Values(Action::Verb::door));
INSTANTIATE_TEST_SUITE_P(OnTheLink, UnknownRuns, testing::Values(Action::Verb::new_link));

}  // namespace
}  // namespace tidemesh::meeting
