#include "meeting/room.h"

// What a node says, and does, between coming back and having what it missed.
namespace tidemesh::meeting {
namespace {

class Absence : public Room {
 protected:
  Standing own_standing(const Laptop& of) const { return of.run->meeting.standing(now); }
  View view(const Laptop& of) const { return of.run->meeting.view(now); }
  // What it first says of itself, once that is no longer `before`.
  Standing standing_after(Standing before, const Laptop& of, Duration patience = 5s) {
    for (const Instant end = now + patience; now < end && own_standing(of) == before;) pass(step);
    return own_standing(of);
  }
  bool says_that_it_has_everybody(const Laptop& of) const {
    return view(of).standing == Standing::admitted && !view(of).people_partial;
  }
  void let_di_wait() {
    gather(ada, bo, cy);
    order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
    gather(di);
    ASSERT_EQ(own_standing(di), Standing::waiting);
  }
  void admit_di() { order(ada, {.verb = Verb::admit, .who = di.id.to_string(), .text = "Di"}); }

  // Every datagram takes 20 ms.
  void deliver(const Laptop& from, Laptop& to, Instant, Datagram& datagram) override {
    if (apart.contains(&from) && apart.contains(&to)) return;
    on_the_way_.push_back({{&from, now, datagram}, &to});
    while (on_the_way_.front().first.since + 20ms <= now) {
      auto [waiting, target] = on_the_way_.front();
      on_the_way_.pop_front();
      if (target->run && !target->asleep) Room::deliver(*waiting.from, *target, now, waiting.datagram);
    }
  }

  std::set<const Laptop*> apart;

 private:
  std::deque<std::pair<Waiting, Laptop*>> on_the_way_;
};

TEST_F(Absence, OneWhoWasAdmittedWhileItWasOffDoesNotSayThatItWaits) {
  let_di_wait();
  stop(di);
  admit_di();
  start(di);
  EXPECT_FALSE(di.run->meeting.check_caught_up(now));
  EXPECT_EQ(standing_after(Standing::catching_up, di), Standing::admitted);
}

TEST_F(Absence, NorIfAChairWhoHasMissedThatTooAnswersFirst) {
  gather(ada, bo, cy);
  order(ada, Verb::appoint, bo);
  order(bo, {.verb = Verb::door, .door = DoorMode::waiting_room});
  gather(di);
  ASSERT_EQ(own_standing(di), Standing::waiting);
  stop(di);
  stop(bo);
  admit_di();
  bo.side = di.side = 1;
  start(bo);
  start(di);
  pass(1200ms, [&] { ASSERT_EQ(own_standing(di), Standing::catching_up); });
  bo.side = di.side = 0;
  EXPECT_EQ(standing_after(Standing::catching_up, di), Standing::admitted);
}

TEST_F(Absence, NorDoesOneWhoWasAdmittedWhileItSlept) {
  let_di_wait();
  di.asleep = true;
  pass(5s);
  di.side = 1;
  admit_di();
  pass(2s);
  di.side = 0;
  di.asleep = false;
  di.run->meeting.notice_absence(now);
  EXPECT_EQ(standing_after(Standing::catching_up, di), Standing::admitted);
}

TEST_F(Absence, OneWhoStillHasToWaitSaysSoOnceItHasSearched) {
  let_di_wait();
  stop(di);
  start(di);
  EXPECT_EQ(standing_after(Standing::catching_up, di, 2100ms), Standing::waiting);
}

TEST_F(Absence, AlsoIfTheHostHasComeBackAndIsAlone) {
  let_di_wait();
  stop_all();
  start(ada, true);
  pass(6s);
  start(di);
  EXPECT_EQ(standing_after(Standing::catching_up, di, 2100ms), Standing::waiting);
}

TEST_F(Absence, AndOneWhoFindsNobodyGoesByItsDisk) {
  let_di_wait();
  stop_all();
  start(di, true);
  EXPECT_EQ(standing_after(Standing::catching_up, di, 2100ms), Standing::waiting);
}

TEST_F(Absence, OneWhoIsAdmittedAgainHasWhatItMissedBeforeItSaysSo) {
  gather(ada, bo, cy, di);
  order(ada, Verb::remove, di);
  pass(1s);
  order(bo, {.verb = Verb::say, .text = "while Di was out"});
  order(ada, {.verb = Verb::mute, .all = true});
  bo.run->meeting.set_signal(now, Signal::Kind::recording, true);
  pass(3s);
  ASSERT_EQ(own_standing(di), Standing::removed);
  ASSERT_TRUE(act(ada, {Verb::admit, di.id.to_string()}));
  for (const Instant end = now + 5s; now < end; pass(step)) {
    const View seen = view(di);
    if (seen.standing != Standing::admitted) continue;
    ASSERT_TRUE(seen.all_muted);
    ASSERT_EQ(seen.recording, std::vector{bo.id});
    ASSERT_TRUE(!seen.chat_complete || di.run->meeting.history().archive().size(Section::chat) == 1);
  }
  EXPECT_TRUE(view(di).chat_complete);
}

TEST_F(Absence, ANodeDoesNotPassItsOldHandsOffAsTheMeetings) {
  gather(ada, bo, cy, di);
  order(bo, {.verb = Verb::hand});
  stop(di);
  order(bo, {.verb = Verb::hand, .on = false});
  order(cy, {.verb = Verb::hand});
  start(di);
  for (const Instant end = now + 3s; now < end; pass(step)) {
    if (!says_that_it_has_everybody(di)) continue;
    ASSERT_EQ(view(di).hands, std::vector{cy.id});
    ASSERT_EQ(view(di).people.size(), 4u);
  }
  EXPECT_TRUE(says_that_it_has_everybody(di));
}

// Di comes back with a new key while the chair sleeps, and only the others can tell the chair of it.
TEST_F(Absence, AnOrderByNameWaitsForTheListOfPeople) {
  gather(ada, bo, cy, di);
  di.run->mesh.leave(now);
  pass(1s);
  stop(di);
  ada.asleep = true;
  Laptop& new_di = laptop("Di");
  apart = {&ada, &new_di};
  start(new_di);
  pass(1600ms);
  ada.asleep = false;
  ada.socket.clear();
  const Instant end = now + 8s;
  while (now < end && !act(ada, {Verb::mute, "Di"})) pass(step);
  pass(1s);
  EXPECT_TRUE(view(new_di).people.front().muted);
}

TEST_F(Absence, AMemberWhoKeepsChangingHoldsNobodyUpForLong) {
  gather(ada, bo, cy, mal);
  stop(ada);
  start(ada);
  int changes = 0;
  pass(6s, [&] {
    mal.run->mesh.set_name(now, std::to_string(++changes));
    mal.run->meeting.set_signal(now, Signal::Kind::screen, changes % 2);
  });
  EXPECT_TRUE(says_that_it_has_everybody(ada));
  EXPECT_TRUE(act(ada, {Verb::mute, "Bo"}));
}

using AChairWhoIsFirstIn = Room;

TEST_F(AChairWhoIsFirstIn, TakesTheLateBadgeOfSomebodyAtTheDoor) {
  gather(ada, bo);
  order(ada, Verb::appoint, bo);
  bo.side = cy.side = 1;
  gather(cy);
  pass(30s);
  order(ada, {.verb = Verb::door, .door = DoorMode::locked, .at_once = true});
  stop_all();
  cy.side = 0;
  gather(ada, cy);
  pass(10s);
  EXPECT_EQ(standing(cy, ada), Standing::admitted);
  EXPECT_EQ(cy.run->meeting.standing(now), Standing::admitted);
}

}  // namespace
}  // namespace tidemesh::meeting
