#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

using AnOldLink = Room;

// Each call adds a sighting by each of the two who come, and the log holds only so many by one author.
TEST_F(AnOldLink, StillWorksForSomebodyWhoWasLastInOverAThousandCallsAgo) {
  step = 100ms;
  gather(ada, bo, cy, mal);
  pass(30s);
  order(ada, Verb::remove, mal);
  for (Laptop* each : {&cy, &mal}) stop(*each);
  pass(60s);
  for (size_t call = 0; call < Log::kMostOfOneAuthor + 100; ++call) {
    now += 4h;
    pass(4s);
  }
  pass(60s);
  ASSERT_EQ(std::ranges::count(ada.log().all<Sighting>(), ada.id, &Entry::author), Log::kMostOfOneAuthor);
  order(ada, {.verb = Verb::new_link});
  expect_everywhere(cy, Standing::admitted);
  expect_everywhere(di, Standing::waiting);
  expect_everywhere(mal, Standing::removed);
  // It is no word that Cy has been in lately.
  order(ada, {.verb = Verb::door, .door = DoorMode::locked});
  expect_everywhere(cy, Standing::locked_out);
}

// Sightings of today are not renewed: see journal/bug-old-link-forgets.md.
TEST_F(AnOldLink, DISABLED_AlsoIfThoseWhoSawThemHaveWrittenAThousandSightingsSinceInOneDay) {
  gather(ada, bo, cy);
  pass(30s);
  stop_all();
  now += 6h;
  for (Laptop* holder : {&ada, &bo}) {
    for (Date time = today() - Log::kMostOfOneAuthor * 2500; time < today(); time += 2500) {
      for (const Laptop* author : {&ada, &bo})
        append_record(holder->disk, key, signed_by(*author, time, Sighting{time, {fingerprint_of(bo.id)}}));
    }
  }
  gather(ada, bo);
  pass(30s);
  order(ada, {.verb = Verb::new_link});
  expect_everywhere(cy, Standing::admitted);
}

}  // namespace
}  // namespace tidemesh::meeting
