#include "meeting/admission.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

// Bo chairs too, and gives the first closing. Cy and Di first come while Ada is away.
class ManyClosings : public Room, public testing::WithParamInterface<Action::Verb> {
 protected:
  ManyClosings() {
    gather(ada, bo);
    order(ada, Verb::appoint, bo);
    stop(ada);
    gather(cy, di);
    pass(30s);
  }
  Action closing() const { return {.verb = GetParam(), .door = DoorMode::waiting_room, .at_once = true}; }
  void close(Laptop& chair) {
    order(chair, closing());
    pass(3s);
  }
  // Ada dies with the pages, which are returned.
  std::vector<Entry> close_without_roll() {
    EXPECT_TRUE(act(ada, closing()));
    const Entry order = *ada.log().find(GetParam() == Verb::door ? kDoor : kLink);
    std::vector<Entry> pages;
    for (const Entry* page : ada.log().orders().pages_of(order)) pages.push_back(*page);
    ada.run.reset();
    bo.run->meeting.take_orders(now, {order}, [] { return true; });
    return pages;
  }
  void expect_throughout(Duration time, const Laptop& of, Standing expected) {
    size_t wrong = 0;
    pass(time, [&] {
      for (const Laptop* at : {&bo, &cy, &di}) wrong += at->run && standing(of, *at) != expected;
      wrong += of.run && of.run->meeting.standing(now) != expected;
    });
    EXPECT_EQ(wrong, 0u) << of.name;
  }
  // Mal passes the first closing by Cy's late badge, and is served ever after.
  void let_mal_in_late() {
    stop(cy);
    pass(30s);
    const Entry badge = badge_by(cy, mal.id, today() - 1000);
    close(bo);
    first = bo.log().find(GetParam() == Verb::door ? kDoor : kLink)->name();
    push(di, badge);
    pass(3s);
    gather(ada, mal);
    pass(10s);
  }

  EntryId first = 0;
};

TEST_P(ManyClosings, PutNobodyOutThoughEachRollIsLate) {
  close(bo);
  for (int more = 0; more < 6; ++more) {
    SCOPED_TRACE(more);
    gather(ada);
    const std::vector<Entry> pages = close_without_roll();
    expect_throughout(15s, cy, Standing::admitted);
    bo.run->meeting.take_orders(now, pages, [] { return true; });
    expect_throughout(3s, cy, Standing::admitted);
  }
}

TEST_P(ManyClosings, NorThoughEachIsLost) {
  close(bo);
  for (int more = 0; more < 6; ++more) {
    SCOPED_TRACE(more);
    gather(ada);
    close_without_roll();
    expect_throughout(15s, di, Standing::admitted);
  }
}

TEST_P(ManyClosings, NoTimerPutsOutOneWhoseBadgesSeemYoungerWhileItsPageIsMissing) {
  // By a chair whose clock is an hour slow.
  Closing body{.ticket = GetParam() == Verb::door ? PeerId{} : stranger(1), .pages = 1};
  const Entry order = ordered_by(ada, body, &bo);
  push(bo, Entry::sign(Identity{ada.seed}, key, today() - kHour, order.body, order.basis));
  expect_throughout(60s, cy, Standing::admitted);
  gather(mal);
  expect_everywhere(mal, Standing::waiting);
}

TEST_P(ManyClosings, OnlyThreeRollsAreKeptOnceTheyAreWhole) {
  for (int more = 0; more < 6; ++more) close(bo);
  EXPECT_EQ(std::ranges::count_if(cy.log().by_id(Section::orders) | std::views::values, &Entry::as<Roll>), 3);
}

TEST_P(ManyClosings, ALateBadgeEndsWithItsIssuerHoweverManyHaveFollowed) {
  let_mal_in_late();
  for (int more = 0; more < 7; ++more) close(ada);
  expect_everywhere(mal, Standing::admitted);
  EXPECT_EQ(admission_of(ada.log(), mal.id, today()).let_in_by, cy.id);
  order(bo, Verb::remove, cy);
  for (int more = 0; more < 5; ++more) {
    expect_everywhere(mal, Standing::waiting);
    close(ada);
  }
}

TEST_P(ManyClosings, OrWhenItIsWithdrawn) {
  let_mal_in_late();
  for (int more = 0; more < 7; ++more) close(ada);
  push(di, signed_by(cy, today(), Withdrawal{first, RunTag{1}}));
  pass(5s);
  expect_everywhere(mal, Standing::waiting);
}

INSTANTIATE_TEST_SUITE_P(Of, ManyClosings, testing::Values(Action::Verb::door, Action::Verb::new_link),
                         [](const auto& each) {
                           return each.param == Action::Verb::door ? "Doors" : "Links";
                         });

using ManyLinks = ManyClosings;

TEST_P(ManyLinks, TheTicketOfAnEarlierOneDoesNotMakeALateBadgeOutlastItsIssuer) {
  close(bo);
  mal.ticket = bo.run->meeting.ticket();
  let_mal_in_late();
  close(ada);
  expect_everywhere(mal, Standing::admitted);
  order(bo, Verb::remove, cy);
  expect_everywhere(mal, Standing::waiting);
}

INSTANTIATE_TEST_SUITE_P(Of, ManyLinks, testing::Values(Action::Verb::new_link),
                         [](const auto&) { return "Links"; });

}  // namespace
}  // namespace tidemesh::meeting
