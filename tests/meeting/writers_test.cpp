// Every writer obeys the one gate, and nobody who is out is served meanwhile.

#include <ranges>

#include "meeting/assembly.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

// Di has slept, and has yet to hear what was ordered meanwhile.
class ANodeThatHasJustWoken : public Room {
 protected:
  ANodeThatHasJustWoken() { gather(ada, bo, di); }
  void sleep_through(const Action& action) {
    di.asleep = true;
    pass(3s);
    order(ada, action);
    di.socket.clear();
    di.asleep = false;
  }
  Meeting& node() { return di.run->meeting; }
};

TEST_F(ANodeThatHasJustWoken, SignsNoMessage) {
  sleep_through({Verb::remove, di.id.to_string()});
  EXPECT_FALSE(act(di, {.verb = Verb::say, .text = "Hello"}));
}

TEST_F(ANodeThatHasJustWoken, SignsNoCaption) {
  order(ada, Verb::captioner, di);
  sleep_through({Verb::captioner, bo.id.to_string()});
  node().notice_absence(now);
  EXPECT_FALSE(node().caption(now, {.text = "Hello", .done = true}));
}

TEST_F(ANodeThatHasJustWoken, TakesNothingFromAGuestUntilItHasCaughtUp) {
  order(ada, Verb::captioner, cy);
  const EntryId term = captioning(di.log()).value().order;
  sleep_through({.verb = Verb::title, .text = "Tuesday"});
  node().notice_absence(now);
  for (const bool has_caught_up : {false, true}) {
    const CaptionText text{term, 1, today(), "", "Hello"};
    for (const Body& body :
         {Body{CaptionDraft{text}}, Body{Caption{text}}, Body{Signal{Signal::Kind::hand, RunTag{1}, true}}})
      EXPECT_EQ(node().submit(now, signed_by(cy, today(), body)).has_value(), has_caught_up) << body.index();
    pass(3s);
  }
}

TEST_F(ANodeThatHasJustWoken, GivesNoOrderThatItHadDraftedForAGuest) {
  order(ada, Verb::appoint, cy);
  std::vector<Entry> orders = node().draft_for(now, cy.id, {.verb = Verb::title, .text = "Mine"}, {}).value();
  for (Entry& each : orders) each = Entry::sign(Identity{cy.seed}, key, each.stamp, each.body, each.basis);
  sleep_through({Verb::dismiss, cy.id.to_string()});
  EXPECT_FALSE(node().give_guests_orders(now, orders));
}

using TheTitle = Room;

TEST_F(TheTitle, ReachesThoseWhoWaitButNotTheRemoved) {
  gather(ada, bo, mal);
  order(ada, Verb::remove, mal);
  order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
  gather(di);
  order(ada, {.verb = Verb::title, .text = "The convoy leaves at six"});
  pass(30s);
  EXPECT_NE(di.log().find<Title>(), nullptr);
  EXPECT_EQ(mal.log().find<Title>(), nullptr);
}

// They are more than a newcomer is shown at once, and no chair is left to amend the roll.
TEST(ManyLeavers, WhoCrossedALockAreNotServedByANodeThatHasJustStarted) {
  constexpr size_t kFirstLeaver = 4;
  Assembly all;
  all.gather(kFirstLeaver + 30);
  Assembly::Seat& chair = all.seats[0];
  Assembly::Seat& latecomer = all.seats[3];
  const auto leavers = all.seats | std::views::drop(kFirstLeaver);
  latecomer.run.reset();
  chair.side = 1;
  for (Assembly::Seat& each : leavers) each->leave(all.now);
  all.pass(3s);
  for (Assembly::Seat& each : leavers) each.run.reset();
  ASSERT_TRUE(chair->act(all.now, {.verb = Action::Verb::door, .door = DoorMode::locked}));
  for (const bool is_page : {false, true}) {
    for (const auto& [id, entry] : chair->log().by_id(Section::orders)) {
      if ((entry->as<Roll>() != nullptr) == is_page)
        all.seats[1]->take_orders(all.now, {*entry}, [] { return true; });
    }
  }
  chair.run.reset();
  all.pass(60s);
  const auto admitted_at = [&](const Assembly::Seat& at) {
    return std::ranges::count_if(
        leavers, [&](const Assembly::Seat& each) { return at->standing(each.id()) == Standing::admitted; });
  };
  ASSERT_EQ(admitted_at(all.seats[2]), 0);

  all.start(latecomer);
  for (const Instant end = all.now + 8s; all.now < end; all.pass(all.step))
    ASSERT_TRUE(!latecomer.run->mesh.is_serving() || admitted_at(latecomer) == 0);
  EXPECT_TRUE(latecomer.run->mesh.is_serving());
}

}  // namespace
}  // namespace tidemesh::meeting
