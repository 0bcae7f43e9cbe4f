#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

// Bo's dismissal has two pages, and one of them is missing.
class HalfDismissed : public Room {
 protected:
  HalfDismissed() {
    gather(ada, bo, cy, di);
    order(ada, Verb::appoint, bo);
  }
  uint64_t page_of(const Entry& order) const { return RollPage::page_of(order.fingerprint(), 2); }
  void send_page(uint64_t page, std::vector<Fingerprint> listed = {}) {
    const Dismissal dismissal{
        .who = bo.id, .number = 1, .roll = {2, page, std::move(listed), true}, .latest_named = kToday + kDay};
    push(cy, Entry::sign(kOrganiser, key, kToday + kDay, dismissal));
    pass(3s);
  }
  Entry admission_of_mal() {
    order(ada, {.verb = Verb::door, .door = DoorMode::waiting_room});
    return ordered_by(bo, Certificate{mal.id, "Mal", today() + kDay});
  }
};

TEST_F(HalfDismissed, LetsNobodyInByAnOrderThatFallsOnALostPage) {
  const Entry admission = admission_of_mal();
  send_page(1 - page_of(admission));
  push(bo, admission);
  for (const Duration time : {3s, 60s}) {
    pass(time);
    expect_everywhere(mal, Standing::waiting);
  }
  EXPECT_FALSE(cy.log().orders().chairs().is_half_dismissed(bo.id));
}

TEST_F(HalfDismissed, PutsNobodyOutWhomSuchAnOrderHadLetIn) {
  const Entry admission = admission_of_mal();
  push(bo, admission);
  pass(3s);
  send_page(1 - page_of(admission));
  for (const Duration time : {3s, 60s}) {
    pass(time);
    expect_everywhere(mal, Standing::admitted);
  }
}

TEST_F(HalfDismissed, LetsNobodyBackInWhileAWitnessesPageIsMissing) {
  stop(ada);
  const Entry removal = ordered_by(bo, Removal{mal.id});
  push(bo, removal);
  pass(3s);
  send_page(page_of(removal));
  pass(60s);
  expect_everywhere(mal, Standing::removed);
}

TEST(ADismissal, HasRoomForTensOfThousandsOfAdmissions) {
  Log log = founded_log();
  std::vector<Fingerprint> names;
  for (uint64_t number = 0; number < 32'000; ++number) {
    const Entry order = order_by(log, kAda.id(), 0, Certificate{stranger(number), "Guest", kToday + kDay});
    offer(log, order);
    names.push_back(veil_of(log.key(), order.fingerprint()));
  }
  for (RollPage& page : make_roll(names, true))
    ASSERT_TRUE(
        offer(log, entry_by(kOrganiser.id(), 1, Dismissal{.who = kAda.id(), .roll = std::move(page)})));
  EXPECT_FALSE(log.is_chair(kAda.id()));
  EXPECT_FALSE(log.orders().chairs().is_half_dismissed(kAda.id()));
  EXPECT_EQ(log.orders().standing_orders_of(kAda.id()).size(), names.size());
}

using Crossed = Room;

TEST_F(Crossed, LoweringSparesALaterHandThoughAFastClockHasBeenThere) {
  mal.ahead_ms = kDay;
  gather(ada, bo, cy, di, mal);
  order(mal, {.verb = Verb::hand, .on = true});
  stop(mal);
  cy.side = di.side = 1;
  order(cy, {.verb = Verb::hand, .on = true});
  pass(30s);
  order(ada, {.verb = Verb::lower_hand, .all = true});
  pass(3s);
  order(di, {.verb = Verb::hand, .on = true});
  cy.side = di.side = 0;
  pass(30s);
  EXPECT_THAT(ada.run->meeting.view(now).hands, testing::ElementsAre(di.id));
}

TEST_F(Crossed, RemovalAndAppointmentAreShownToTheChairsUntilOneAdmitsThatMember) {
  gather(ada, bo, cy);
  order(ada, Verb::appoint, bo);
  ASSERT_TRUE(act(bo, {Verb::remove, cy.id.to_string()}));
  order(ada, Verb::appoint, cy);
  pass(10s);
  EXPECT_THAT(bo.run->meeting.view(now).unsure_orders,
              testing::ElementsAre(testing::HasSubstr(cy.id.to_string().substr(0, 8))));
  order(ada, Verb::admit, cy);
  EXPECT_THAT(bo.run->meeting.view(now).unsure_orders, testing::IsEmpty());
}

// No chair is left to amend the roll, and Mal knocks only at Di's node.
TEST_F(Crossed, GoodbyeAndLockKeepTheLeaverOutAtANodeThatHasJustCaughtUp) {
  gather(ada, bo, cy, di, mal);
  stop(di);
  ada.side = 1;
  mal.run->meeting.leave(now);
  pass(2s);
  stop(mal);
  order(ada, {.verb = Verb::door, .door = DoorMode::locked});
  for (const bool is_page : {false, true}) {
    for (const auto& [id, entry] : ada.log().by_id(Section::orders)) {
      if ((entry->as<Roll>() != nullptr) == is_page) push(bo, *entry);
    }
  }
  stop(ada);
  pass(60s);
  ASSERT_NE(standing(mal, bo), Standing::admitted);
  start(di);
  size_t served = 0;
  pass(5s, [&] { served += di.run->mesh.is_serving() && standing(mal, di) == Standing::admitted; });
  EXPECT_TRUE(di.run->mesh.is_serving());
  EXPECT_EQ(served, 0u);
}

}  // namespace
}  // namespace tidemesh::meeting
