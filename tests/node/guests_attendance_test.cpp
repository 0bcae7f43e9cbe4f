#include <gmock/gmock.h>

#include "node/guests_rig.h"

namespace tidemesh::test {
namespace {

using meeting::Attendee;
using meeting::Date;

struct AGuestsVisit : Guests {
  void SetUp() override { run_for(2s); }
  Date today() { return static_cast<Date>((now - Instant{1000s}) / 1ms); }
  void lose_connection() {
    guest.host->guests().disconnect(now, guest.id);
    run_for(2s);
  }
  void come_back(size_t host) {
    arrive(guest, host);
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
  nodes[1].reset();
  come_back(2);
  ASSERT_EQ(rows().size(), 1u);
  EXPECT_EQ(rows().front().left, 0u);
  lose_connection();
  EXPECT_NE(rows().front().left, 0u);
  EXPECT_EQ(rows().front().end, Attendee::End::last_heard);
  run_for(40s);
  EXPECT_EQ(rows().size(), 1u);
}

TEST_F(AGuestsVisit, EndsWhenItsHostCrashesAndItFindsNoOtherForLong) {
  const Date crashed = today();
  nodes[1].reset();
  run_for(90s);
  come_back(2);
  ASSERT_EQ(rows().size(), 2u);
  EXPECT_NEAR(rows().front().left, crashed + 15'000, 15'000);
  EXPECT_EQ(rows().back().left, 0u);
}

TEST_F(AGuestsVisit, GoesOnThroughAReloadButEndsAtLeave) {
  guest.send(now, guest::Depart{});
  come_back(1);
  ASSERT_EQ(rows().size(), 1u);
  const Date went = today();
  guest.send(now, guest::Leave{});
  EXPECT_EQ(nodes[1]->guests().count(), 0u) << "it keeps no guest's place";
  run_for(5s);
  come_back(1);
  ASSERT_EQ(rows().size(), 2u);
  EXPECT_NEAR(rows().front().left, went, 10);
  EXPECT_EQ(rows().front().end, Attendee::End::left);
}

TEST_F(AGuestsVisit, EndsThoughItsHostHasJustBeenPaused) {
  now += 5s;
  run_for(2s);
  lose_connection();
  EXPECT_NE(rows().at(0).left, 0u);
}

struct AGuestOfAPausedHost : AGuestsVisit {
  void SetUp() override {
    run_for(2s);
    paused = today();
    now += 40s;
    guest.send(now, guest::Ping{});  // it has waited in the socket
    run_for(4s);
  }
  void expect_to_leave_now() {
    const Date closed = today();
    lose_connection();
    ASSERT_EQ(rows().size(), 1u);
    EXPECT_NEAR(rows().front().left, closed, 1000);
  }

  Date paused = 0;
};

TEST_F(AGuestOfAPausedHost, LeftAtThePauseIfItIsNotHeardAgain) {
  lose_connection();
  EXPECT_NEAR(rows().at(0).left, paused, 1000);
}

TEST_F(AGuestOfAPausedHost, LeavesWhenItDoesIfItHasWaited) {
  guest.send(now, guest::Ping{});
  expect_to_leave_now();
}

TEST_F(AGuestOfAPausedHost, LeavesWhenItDoesIfItHasComeBack) {
  lose_connection();
  come_back(1);
  expect_to_leave_now();
}

TEST_F(AGuestsVisit, BeginsAgainWhenItIsAdmittedAgainUnlessItWasOutForOnlyAMoment) {
  for (const auto& [out_for, visits] : {std::pair{1s, 1u}, {70s, 2u}}) {
    order(Verb::remove, guest);
    run_for(out_for);
    order(Verb::admit, guest);
    ASSERT_EQ(rows().size(), visits);
    EXPECT_EQ(rows().back().end, Attendee::End::present);
  }
}

TEST_F(AGuestsVisit, EndsWhenItIsRemoved) {
  order(Verb::remove, guest);
  const Date removed = rows().at(0).left;
  EXPECT_NE(removed, 0u);
  run_for(2s);
  lose_connection();
  EXPECT_EQ(rows().at(0).left, removed);
}

}  // namespace
}  // namespace tidemesh::test
