#include "meeting/assembly.h"
#include "meeting/history_rig.h"

namespace tidemesh::meeting {
namespace {

struct PassersBy : testing::Test, Assembly {};

TEST_F(PassersBy, DoNotKeepAGuestWhoStaysOffTheList) {
  gather(2);
  for (int count = 0; count < 500; ++count, pass(step))
    seats[1]->host(now, {seat_guest(seats[1]), Hosting::Stage::gone});
  const PeerId stays = seat_guest(seats[1]).who;
  pass(5s);
  EXPECT_TRUE(contains(seats[0]->view(now).people, stays, &Person::id));
}

TEST_F(PassersBy, AreAllInTheAttendanceUntilTheirHostTakesNoMore) {
  GuestBook book{RunTag{1}, now};
  const GuestBook::Door open{[](const PeerId&) { return true; }, true, true};
  uint32_t visits = 0;
  size_t came = 0;
  size_t went = 0;
  const auto let_pass = [&](Duration time) {
    now += time;
    book.review({now, today(), today()}, open);
    while (const std::optional<GuestVisits> batch = book.poll_batch(now, 3)) {
      came += batch->came.size();
      went += batch->went.size();
    }
  };
  while (book.can_seat_more() && visits < 20'000) {
    const Pass guest{kCy.id(), RunTag{++visits}, RunTag{1}};
    book.note({now, today(), today()}, {guest}, End::closed);
    let_pass(1ms);
    book.note({now, today(), today()}, {guest, Hosting::Stage::gone}, End::closed);
  }
  EXPECT_LT(visits, 20'000U);
  let_pass(3s);
  EXPECT_EQ(came, visits);
  EXPECT_EQ(went, visits);
  EXPECT_TRUE(book.can_seat_more());
}

}  // namespace
}  // namespace tidemesh::meeting
