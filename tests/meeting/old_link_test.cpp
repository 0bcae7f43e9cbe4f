#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

using AnOldLink = Room;

// Every few calls add an entry by each of the two who come, and the log holds only so many by one author.
TEST_F(AnOldLink, StillWorksForSomebodyWhoWasLastInOverAThousandCallsAgo) {
  step = 100ms;
  gather(ada, bo, cy, mal);
  pass(30s);
  order(ada, Verb::remove, mal);
  for (Laptop* each : {&cy, &mal}) stop(*each);
  pass(60s);
  for (size_t call = 0; call < 7 * Badges::kPlaces; ++call) {
    now += 4h;
    pass(4s);
  }
  pass(60s);
  ASSERT_EQ(std::ranges::count(ada.log().all<Badges>(), ada.id, &Entry::author), Badges::kPlaces);
  order(ada, {.verb = Verb::new_link});
  expect_everywhere(cy, Standing::admitted);
  expect_everywhere(di, Standing::waiting);
  expect_everywhere(mal, Standing::removed);
  // It is no word that Cy has been in lately.
  order(ada, {.verb = Verb::door, .door = DoorMode::locked});
  expect_everywhere(cy, Standing::locked_out);
}

TEST_F(AnOldLink, AlsoAfterAThousandSeparateArrivalsInOneDay) {
  step = 100ms;
  gather(ada, bo, cy);
  pass(30s);
  stop(cy);
  stop(bo);
  for (uint32_t guest = 1; guest <= Log::kMostOfOneAuthor + 100; ++guest) {
    Hosting hosting{{stranger(guest), RunTag{guest}, ada.run->mesh.self().run, today()}};
    ada.run->meeting.host(now, hosting);
    pass(2500ms);
    hosting.stage = Hosting::Stage::gone;
    ada.run->meeting.host(now, hosting);
  }
  stop(ada);
  gather(ada);
  order(ada, {.verb = Verb::new_link, .at_once = true});
  expect_everywhere(cy, Standing::admitted);
  for (uint32_t guest = 1; guest <= Log::kMostOfOneAuthor + 100; ++guest)
    ASSERT_EQ(ada.run->meeting.standing(stranger(guest)), Standing::admitted) << guest;
  expect_everywhere(di, Standing::waiting);
}

}  // namespace
}  // namespace tidemesh::meeting
