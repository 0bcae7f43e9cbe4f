#include "base/algorithms.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

using ThinHost = Room;

TEST_F(ThinHost, DISABLED_HasItsOwnVisitInEveryAttendanceSoonAfterACrowdHasJoined) {
  start(ada);
  ada.run->mesh.set_strength(now, Rate::from_kbps(1500));
  pass(400ms);
  std::vector<Laptop*> crowd;
  for (int count = 0; count < 29; ++count) {
    crowd.push_back(&laptop("Member"));
    start(*crowd.back());
    crowd.back()->run->mesh.set_strength(now, Rate::from_kbps(count % 4 == 0 ? 1500 : 20'000));
    pass(20ms);
  }
  for (size_t turn = 0; turn < 100; ++turn) {
    std::ignore = act(*crowd[turn % crowd.size()], {.verb = Verb::say, .text = std::string(100, 'x')});
    pass(100ms);
  }
  const auto lacks_host = [&](const Laptop* each) {
    return !contains(each->run->meeting.attendance(), ada.id, &Attendee::id);
  };
  EXPECT_EQ(std::ranges::count_if(crowd, lacks_host), 0);
}

using Waiter = Room;

TEST_F(Waiter, DISABLED_WhoLeftDuringACutIsNotListedOnceThatHasHealed) {
  gather(ada, bo, cy, di);
  order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
  gather(mal);
  ASSERT_EQ(ada.run->meeting.view(now).waiting.size(), 1);
  ada.side = 1;
  pass(1s);
  mal.run->mesh.leave(now);
  pass(400ms);
  stop(mal);
  pass(11s);
  ada.side = 0;
  pass(3s);
  EXPECT_TRUE(ada.run->meeting.view(now).waiting.empty());
}

}  // namespace
}  // namespace tidemesh::meeting
