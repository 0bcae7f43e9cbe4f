#include "meeting/history/reunion.h"

#include "meeting/history_rig.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

using AHealedCut = Room;

TEST_F(AHealedCut, LeavesTheChatIncompleteUntilWhatWasSaidBeyondItHasCome) {
  gather(ada, bo, cy, di);
  cy.side = di.side = 1;
  pass(5s);
  for (uint64_t number = 0; number < 50; ++number)
    ASSERT_TRUE(
        give(cy.run->meeting, signed_by(cy, today() + number, Post{RunTag{1}, number, 0, "Cy", "x"})));
  pass(100s);
  const Meeting& meeting = ada.run->meeting;
  ASSERT_TRUE(meeting.is_complete(Section::chat, now));

  cy.side = di.side = 0;
  const Instant end = now + 30s;
  while (ada.run->mesh.linked().size() < 2 && now < end) pass(10ms);
  pass(150ms);
  for (; meeting.history().archive().size(Section::chat) < 50 && now < end; pass(10ms))
    ASSERT_FALSE(meeting.is_complete(Section::chat, now));
  pass(5s);
  EXPECT_LT(now, end);
  EXPECT_TRUE(meeting.is_complete(Section::chat, now));
}

TEST(AMemberWhoComesAndGoesAndNeverAnswers, IsAwaitedForAQuarterOfTheTime) {
  Reunion reunion;
  int awaited = 0;
  for (Instant now{1000s}; now < Instant{1600s}; now += 1s) {
    reunion.note_lost(RunTag{1});
    reunion.note_linked(now, RunTag{1});
    awaited += reunion.is_under_way(now) ? 1 : 0;
  }
  EXPECT_EQ(awaited, 150);
}

}  // namespace
}  // namespace tidemesh::meeting
