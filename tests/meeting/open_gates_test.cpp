// Bugs that are still open: see journal/bug-gates-left-open.md.

#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

using OpenGates = Room;

TEST_F(OpenGates, DISABLED_ANodeThatMeetsOnlyTheIgnorantServesNobodyWhoWasRemoved) {
  gather(ada, bo, di, mal);
  for (Laptop* each : {&di, &mal}) stop(*each);
  order(ada, Verb::remove, mal);
  stop_all();
  gather(di, mal);
  EXPECT_FALSE(di.run->mesh.is_serving() && standing(mal, di) == Standing::admitted);
}

TEST_F(OpenGates, DISABLED_AnIssuerAndAChairWithEquallySlowClocksPassNoStranger) {
  gather(ada, bo, cy, di);
  order(ada, Verb::appoint, bo);
  for (Laptop* each : {&bo, &cy}) stop(*each);
  pass(5min);
  order(ada, {.verb = Verb::door, .door = DoorMode::locked});
  stop_all();
  bo.ahead_ms = cy.ahead_ms = mal.ahead_ms = -120'000;
  gather(bo, cy, mal);
  stop_all();
  bo.ahead_ms = cy.ahead_ms = 0;
  gather(ada, cy, di);
  pass(10s);
  EXPECT_NE(standing(mal, ada), Standing::admitted);
}

}  // namespace
}  // namespace tidemesh::meeting
