#include "base/algorithms.h"
#include "meeting/history_rig.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

struct ThinHost : Room {
  void admit_crowd(int64_t hosts_kbps) {
    start(ada);
    ada.run->mesh.set_strength(now, Rate::from_kbps(hosts_kbps));
    pass(400ms);
    for (int count = 0; count < 29; ++count) {
      crowd.push_back(&laptop("Member"));
      start(*crowd.back());
      crowd.back()->run->mesh.set_strength(now, Rate::from_kbps(count % 4 == 0 ? 1500 : 20'000));
      pass(20ms);
    }
  }
  void chat_for(Duration time) {
    for (const Instant end = now + time; now < end; pass(100ms))
      std::ignore = act(*crowd[turn++ % crowd.size()], {.verb = Verb::say, .text = std::string(100, 'x')});
  }

  std::vector<Laptop*> crowd;
  size_t turn = 0;
};

TEST_F(ThinHost, HasItsOwnVisitInEveryAttendanceSoonAfterACrowdHasJoined) {
  admit_crowd(1500);
  chat_for(10s);
  const auto lacks_host = [&](const Laptop* each) {
    return !contains(each->run->meeting.attendance(), ada.id, &Attendee::id);
  };
  EXPECT_EQ(std::ranges::count_if(crowd, lacks_host), 0);
}

TEST_F(ThinHost, IsHeardThoughItsLineIsFullOfOthersChat) {
  admit_crowd(600);
  chat_for(10s);
  const EntryId message = act(ada, {.verb = Verb::say, .text = "Welcome"}).value();
  ASSERT_TRUE(act(ada, {.verb = Verb::hand, .on = true}));
  chat_for(3s);
  for (const Laptop* each : crowd) {
    EXPECT_TRUE(holds(each->run->meeting, message));
    EXPECT_THAT(each->run->meeting.view(now).hands, testing::ElementsAre(ada.id));
  }
}

TEST_F(ThinHost, IsInEveryAttendanceThatIsCalledComplete) {
  admit_crowd(600);
  for (const Instant end = now + 40s; now < end; chat_for(100ms)) {
    for (const Laptop* each : crowd) {
      const Meeting& meeting = each->run->meeting;
      ASSERT_TRUE(!meeting.view(now).attendance_complete ||
                  contains(meeting.attendance(), ada.id, &Attendee::id));
    }
  }
  for (const Laptop* each : crowd) EXPECT_TRUE(each->run->meeting.view(now).attendance_complete);
}

struct ThinHolders : Room {
  void SetUp() override {
    disks_work = true;
    gather(ada, bo);
    for (Laptop* holder : {&ada, &bo}) holder->run->mesh.set_strength(now, Rate::from_kbps(500));
    for (int count = 0; count < 8; ++count) others.push_back(&laptop("Member"));
  }
  void join(int64_t kbps) {
    for (Laptop* each : others) {
      start(*each);
      each->run->mesh.set_strength(now, Rate::from_kbps(kbps));
    }
  }
  void chat(std::initializer_list<Laptop*> talkers) {
    for (int round = 0; round < 60; ++round, pass(500ms)) {
      for (Laptop* each : talkers) {
        ASSERT_TRUE(act(*each, {.verb = Verb::say, .text = std::string(150, 'x')}));
        ++said;
      }
    }
    pass(7s);
  }
  // What was pending until now is news, which a display does not wait for.
  void expect_no_part_called_whole() {
    const auto held = [](const Laptop* at) { return messages_at(at->run->meeting); };
    const History& holder = bo.run->meeting.history();
    std::vector<EntryId> saved;
    for (const Transcript::Place& place : holder.transcript().order()) {
      if (holder.holdings().is_saved(place.id)) saved.push_back(place.id);
    }
    size_t parts = 0;
    pass(240s, [&] {
      for (const Laptop* each : others) {
        const Meeting& meeting = each->run->meeting;
        if (held(each) == said || !meeting.is_complete(Section::chat, now)) continue;
        const auto count = std::ranges::count_if(saved, [&](EntryId id) { return holds(meeting, id); });
        parts += count > 0 && count < std::ssize(saved);
      }
    });
    EXPECT_EQ(parts, 0u);
    for (const Laptop* each : others) {
      EXPECT_EQ(held(each), said);
      EXPECT_TRUE(each->run->meeting.is_complete(Section::chat, now));
    }
  }
  void cut(bool is_cut) { ada.side = bo.side = is_cut; }

  std::vector<Laptop*> others;
  size_t said = 0;
};

TEST_F(ThinHolders, NoLatecomerCallsAPartOfTheirChatTheWhole) {
  chat({&ada, &bo});
  join(8000);
  expect_no_part_called_whole();
}

TEST_F(ThinHolders, NorIfWritersWhomNoChairHasNotedLeftDuringACut) {
  stop(ada);
  gather(cy, di);
  join(8000);
  pass(60s);
  cy.side = di.side = 1;
  cut(true);
  chat({&cy, &di});
  for (Laptop* writer : {&cy, &di}) stop(*writer);
  pass(100s);
  cut(false);
  expect_no_part_called_whole();
}

TEST_F(ThinHolders, NorIfTheWritersHaveLeftAndNoChairHasNotedThem) {
  stop(ada);
  gather(cy, di);
  chat({&cy, &di});
  for (Laptop* writer : {&cy, &di}) stop(*writer);
  pass(100s);
  join(8000);
  expect_no_part_called_whole();
}

TEST_F(ThinHolders, NorIsTheAttendanceCalledWholeWhileItWaitsBehindTheChat) {
  stop(ada);
  gather(cy, di);
  chat({&cy, &di});
  for (Laptop* writer : {&cy, &di}) stop(*writer);
  pass(100s);
  join(8000);
  pass(10s);  // the first old message is how they learn that the line is taken up
  size_t parts = 0;
  pass(60s, [&] {
    for (const Laptop* each : others) {
      const Meeting& meeting = each->run->meeting;
      const View view = meeting.view(now);
      parts += (view.attendance_complete || view.attendance_lacks) &&
               !(contains(meeting.attendance(), cy.id, &Attendee::id) &&
                 contains(meeting.attendance(), di.id, &Attendee::id));
    }
  });
  EXPECT_EQ(parts, 0u);
  for (const Laptop* each : others) EXPECT_TRUE(each->run->meeting.view(now).attendance_complete);
}

TEST_F(ThinHolders, NorDoesAnybodyOnceACutHasHealed) {
  join(8000);
  pass(6s);
  cut(true);
  chat({&ada, &bo});
  cut(false);
  expect_no_part_called_whole();
}

TEST_F(ThinHolders, NorIfTheWritersCameAndLeftBeyondTheCut) {
  join(8000);
  pass(6s);
  cut(true);
  cy.side = di.side = 1;
  gather(cy, di);
  chat({&cy, &di});
  for (Laptop* writer : {&cy, &di}) stop(*writer);
  pass(100s);
  cut(false);
  expect_no_part_called_whole();
}

TEST_F(ThinHolders, NorIfAsMuchWasSaidOnBothSides) {
  join(500);
  pass(6s);
  cut(true);
  chat({&ada, &bo, others[0], others[1]});
  cut(false);
  expect_no_part_called_whole();
}

// Mal is listed, but reads no letters, so it never catches up and writes no visit.
struct WithoutAVisit : Room {
  void deliver(const Laptop& from, Laptop& to, Instant arrived, Datagram& datagram) override {
    if (&to != &mal || hears) return Room::deliver(from, to, arrived, datagram);
    to.run->mesh.handle_datagram(now, arrived, from.address,
                                 MutableBytes{datagram.bytes}.first(datagram.size));
    while (to.run->mesh.poll_letter()) continue;
  }
  bool hears = false;
};

TEST_F(WithoutAVisit, SomebodyWhoIsListedKeepsTheAttendanceIncompleteAndIsNamed) {
  gather(ada, bo, cy);
  ASSERT_TRUE(bo.run->meeting.view(now).attendance_complete);
  gather(mal);
  ASSERT_TRUE(contains(bo.run->meeting.view(now).people, mal.id, &Person::id));
  EXPECT_FALSE(bo.run->meeting.view(now).attendance_complete);
  EXPECT_EQ(bo.run->meeting.view(now).attendance_lacks, std::vector{mal.id});
  hears = true;
  pass(3s);
  EXPECT_TRUE(bo.run->meeting.view(now).attendance_complete);
  EXPECT_FALSE(bo.run->meeting.view(now).attendance_lacks);
}

TEST_F(WithoutAVisit, ItHoldsUpNoOrderAndItsRemovalEndsTheWait) {
  gather(ada, bo, cy, mal);
  order(ada, {.verb = Verb::new_link});
  order(ada, Verb::remove, mal);
  EXPECT_TRUE(ada.run->meeting.view(now).attendance_complete);
}

using Waiter = Room;

TEST_F(Waiter, WhoLeftDuringACutIsNotListedOnceThatHasHealed) {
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

using Leaver = Room;

// Whoever the chair watches is suspected by then, and so is in no digest.
TEST_F(Leaver, BeyondACutIsNotListedOnceThatHasHealedThoughItWasSuspected) {
  gather(ada, bo, cy, di, mal);
  for (const bool is_shared : {false, true}) {
    for (int round = 0; round < 36; ++round) {  // each draws another ring
      Laptop* leaver = std::array{&cy, &di, &mal}[static_cast<size_t>(round % 3)];
      ada.side = 1;
      bo.side = is_shared;
      pass(1s);
      leaver->run->mesh.leave(now);
      pass(400ms);
      stop(*leaver);
      pass(round < 24 ? 14s : 11s + round % 12 * 1s);
      ada.side = bo.side = 0;
      pass(3s);
      for (const Laptop* at : {&ada, &bo})
        EXPECT_EQ(at->run->meeting.view(now).people.size(), 4u) << leaver->name << " at " << at->name;
      gather(*leaver);
    }
  }
}

}  // namespace
}  // namespace tidemesh::meeting
