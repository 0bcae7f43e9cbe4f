#include <gmock/gmock.h>

#include "node/guests_rig.h"

namespace tidemesh::test {
namespace {

using meeting::Attendee;
using meeting::Date;

struct AGuestsVisit : Guests {
  void visit(Date arrived) {
    run_for(1s);
    guest.send(now, guest.entry(now, meeting::Visit{guest.pass.run, "Visitor", arrived}));
    run_for(1s);
  }
  Date today() { return static_cast<Date>((now - Instant{1000s}) / 1ms); }
  void close_tab() {
    guest.host->guests().disconnect(now, guest.id);
    run_for(2s);
  }
  std::vector<Attendee> rows() {
    std::vector<Attendee> all = chair().meeting().attendance();
    std::erase_if(all, [&](const Attendee& each) { return each.id != guest.identity.id(); });
    return all;
  }

  Guest& guest = add(1);
};

TEST_F(AGuestsVisit, IsOneRowThoughItsHostCrashes) {
  visit(1000);
  nodes[1].reset();
  arrive(guest, 2);
  visit(1000);
  ASSERT_EQ(rows().size(), 1u);
  EXPECT_EQ(rows().front().left, 0u);
  close_tab();
  EXPECT_NE(rows().front().left, 0u);
}

TEST_F(AGuestsVisit, EndsWhenItsHostCrashesAndThePageIsLoadedAgain) {
  visit(1000);
  nodes[1].reset();
  arrive(guest, 2);
  visit(7000);
  run_for(25s);
  ASSERT_EQ(rows().size(), 2u);
  EXPECT_NE(rows().front().left, 0u);
  EXPECT_EQ(rows().back().left, 0u);
}

TEST_F(AGuestsVisit, EndsThoughItsHostHasJustBeenPaused) {
  visit(1000);
  now += 5s;
  run_for(2s);
  close_tab();
  EXPECT_NE(rows().at(0).left, 0u);
}

// Only that shows a chair who was cut off that it is back.
TEST_F(AGuestsVisit, IsSightedThoughItHadComeAndLeftBefore) {
  const Date first = today();
  visit(first);
  run_for(5s);
  guest.send(now, guest.entry(now, meeting::Visit{guest.pass.run, "Visitor", first, today()}));
  run_for(1s);
  close_tab();
  const Date back = today();
  arrive(guest, 1);
  visit(back);
  run_for(8s);
  EXPECT_THAT(meeting::sightings_of(chair().meeting().log(), guest.identity.id(), today(), back),
              testing::Not(testing::IsEmpty()));
}

struct AGuestOfAPausedHost : AGuestsVisit {
  void SetUp() override {
    visit(1000);
    paused = today();
    now += 40s;
    guest.send(now, guest::Ping{});  // it has waited in the socket
    run_for(4s);
  }
  void expect_to_leave_now() {
    const Date closed = today();
    close_tab();
    ASSERT_EQ(rows().size(), 1u);
    EXPECT_NEAR(rows().front().left, closed, 1000);
  }

  Date paused = 0;
};

TEST_F(AGuestOfAPausedHost, LeftAtThePauseIfItIsNotHeardAgain) {
  close_tab();
  EXPECT_NEAR(rows().at(0).left, paused, 1000);
}

TEST_F(AGuestOfAPausedHost, LeavesWhenItDoesIfItHasWaited) {
  guest.send(now, guest::Ping{});
  expect_to_leave_now();
}

TEST_F(AGuestOfAPausedHost, LeavesWhenItDoesIfItHasComeBack) {
  close_tab();
  arrive(guest, 1);
  visit(1000);
  expect_to_leave_now();
}

TEST_F(AGuestsVisit, EndsWhenItIsRemoved) {
  visit(1000);
  order(Verb::remove, guest);
  const Date removed = rows().at(0).left;
  EXPECT_NE(removed, 0u);
  run_for(2s);
  close_tab();
  EXPECT_EQ(rows().at(0).left, removed);
}

}  // namespace
}  // namespace tidemesh::test
