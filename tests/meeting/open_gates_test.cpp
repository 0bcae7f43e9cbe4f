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

TEST_F(OpenGates, DISABLED_NorOneThatMeetsAChairWhoIsAsIgnorant) {
  gather(ada, bo, di, mal);
  order(ada, Verb::appoint, bo);
  for (Laptop* each : {&bo, &di, &mal}) stop(*each);
  order(ada, Verb::remove, mal);
  stop_all();
  gather(bo, di, mal);
  EXPECT_FALSE(di.run->mesh.is_serving() && standing(mal, di) == Standing::admitted);
}

TEST_F(OpenGates, AnIssuerAndAChairWithEquallySlowClocksPassNoStranger) {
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

TEST_F(OpenGates, DISABLED_AFormerCaptionerAddsNoLineByDatingItBack) {
  gather(ada, bo, mal);
  order(ada, Verb::captioner, mal);
  const EntryId term = captioning(ada.log()).value().order;
  const Date then = today();
  ASSERT_TRUE(mal.run->meeting.caption(now, {"This was said"}));
  pass(10s);
  order(ada, Verb::captioner, bo);
  pass(60s);
  push(mal, signed_by(mal, then, Caption{{term, 1, then, "", "Nobody said this"}}));
  pass(10s);
  const CaptionBook& book = ada.run->meeting.history().captions();
  const CaptionTerms terms = caption_terms(ada.log());
  const CaptionBook::Row* row = book.find(terms, term, 1);
  EXPECT_FALSE(row && terms.at(term).covers(book.written(*row))) << "it is shown with no mark";
}

}  // namespace
}  // namespace tidemesh::meeting
