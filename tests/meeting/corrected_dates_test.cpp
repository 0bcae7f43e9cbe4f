// One correction of a node's clock covers all that it has dated.

#include "meeting/history_rig.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

class AWrongClock : public Room, public testing::WithParamInterface<int64_t> {
 protected:
  void SetUp() override {
    ada.ahead_ms = GetParam();
    gather(ada);
  }

  static auto about(Date date) { return testing::AllOf(testing::Ge(date - 1000), testing::Le(date + 1000)); }
  // `date` is by the guest's own clock.
  Hosting guest(uint8_t number, std::optional<Date> date = {}) {
    const Identity identity{Seed{number, 7}};
    Pass pass{identity.id(), RunTag{number}, ada.run->mesh.self().run, date.value_or(today()), "Guest"};
    pass.signature = identity.sign(pass.signed_part(key, ada.id));
    ada.run->meeting.host(now, {pass});
    return {pass};
  }
  void expect_visit(const PeerId& who, Date arrived, Date left) const {
    const std::vector<Attendee> rows = rows_of(who, cy.run->meeting);
    ASSERT_EQ(rows.size(), 1U);
    EXPECT_THAT(rows[0].arrived, about(arrived));
    EXPECT_THAT(rows[0].left, about(left));
  }
  Date leave_once_others_have_come() {
    gather(bo, cy, di);
    pass(10s);
    ada.run->meeting.leave(now);
    const Date left = today();
    pass(2s);
    return left;
  }

  const Date began = today();
};

TEST_P(AWrongClock, MisdatesNoVisitOfAGuest) {
  const Date came = today();
  const Hosting stays = guest(1);
  const Hosting goes = guest(2);
  pass(9s);
  ada.run->meeting.host(now, {goes.pass, Hosting::Stage::gone}, End::goodbye);
  const Date left = leave_once_others_have_come();
  expect_visit(stays.pass.who, came, left);
  expect_visit(goes.pass.who, came, came + 9000);
}

TEST_P(AWrongClock, NorOfANodeThatWasLongAlone) {
  pass(6min);
  expect_visit(ada.id, began, leave_once_others_have_come());
}

TEST_P(AWrongClock, NorAMessageACaptionOrAVote) {
  const Date written = today();
  const EntryId message = act(ada, {.verb = Verb::say, .text = "Anybody?"}).value();
  ASSERT_TRUE(act(ada, {.verb = Verb::ask, .text = "Go?"}) && act(ada, {Verb::captioner, "Ada"}));
  ASSERT_TRUE(ada.run->meeting.caption(now, {"Hello"}));
  leave_once_others_have_come();
  const History& history = cy.run->meeting.history();
  EXPECT_THAT(history.transcript().date_of(message).date, about(written));
  EXPECT_THAT(history.captions().time_of(*history.captions().arrivals().at(0)), about(written));
  EXPECT_THAT(polls_in(cy.log()).at(0).asked, about(written));
}

TEST_P(AWrongClock, ThatIsSetBackLeavesItsVisitRight) {
  ada.run->meeting.set_date(now, today() + static_cast<Date>(GetParam()) - 2 * kHour);
  pass(3s);
  expect_visit(ada.id, began, leave_once_others_have_come());
}

TEST_P(AWrongClock, ThatIsSetRightBeforeAnybodyComesMisdatesNothing) {
  const Date written = today();
  const EntryId message = act(ada, {.verb = Verb::say, .text = "Anybody?"}).value();
  ASSERT_TRUE(act(ada, {.verb = Verb::ask, .text = "Go?"}));
  pass(3s);
  ada.run->meeting.set_date(now, today());
  pass(3s);
  expect_visit(ada.id, began, leave_once_others_have_come());
  const History& history = cy.run->meeting.history();
  EXPECT_THAT(history.transcript().date_of(message).date, about(written));
  EXPECT_THAT(polls_in(cy.log()).at(0).asked, about(written));
  // After a step forward, its machine may have stood still instead.
  EXPECT_EQ(history.attendance().disputed().size(), GetParam() < 0 ? 1U : 0U);
}

TEST_P(AWrongClock, NorWhileOnlyAGuestIsThere) {
  const Date came = today();
  const Hosting stays = guest(1);
  pass(3s);
  ada.run->meeting.set_date(now, today());
  pass(9s, [&] { ada.run->meeting.hear_guest(now, stays.pass.run); });
  expect_visit(stays.pass.who, came, leave_once_others_have_come());
}

TEST_P(AWrongClock, IsNotTakenForTheCauseWhenAHostOfGuestsHasStoodStill) {
  ada.run->meeting.set_date(now, today() - 2 * kHour);
  pass(3s);
  const Date came = today() - 2 * kHour;
  const Hosting goes = guest(1, came);
  ASSERT_TRUE(act(ada, {.verb = Verb::ask, .text = "Go?"}));
  pass(9s);
  ada.run->meeting.host(now, {goes.pass, Hosting::Stage::gone}, End::goodbye);
  pass(1s);
  ada.run->meeting.set_date(now, today());
  leave_once_others_have_come();
  expect_visit(goes.pass.who, came, came + 9000);
  EXPECT_THAT(polls_in(cy.log()).at(0).asked, about(came));
}

class ASlowClock : public AWrongClock {
  void SetUp() override {
    ada.ahead_ms = -2 * static_cast<int64_t>(kHour);
    gather(ada);
  }
};

// Only the guest's clock tells this from the test above.
TEST_F(ASlowClock, ThatIsSetRightAfterTheOnlyGuestHasGoneMisdatesNoVisit) {
  const Date came = today();
  const Hosting goes = guest(1);
  ASSERT_TRUE(act(ada, {.verb = Verb::ask, .text = "Go?"}));
  pass(9s);
  ada.run->meeting.host(now, {goes.pass, Hosting::Stage::gone}, End::goodbye);
  pass(1s);
  ada.run->meeting.set_date(now, today());
  expect_visit(ada.id, began, leave_once_others_have_come());
  expect_visit(goes.pass.who, came, came + 9000);
  EXPECT_THAT(polls_in(cy.log()).at(0).asked, about(came));
}

TEST_F(ASlowClock, OfAGuestMovesNoCallOfAHostThatHasStoodStill) {
  const Date came = today() - 2 * kHour;
  const Hosting goes = guest(1, came - kHour);
  pass(9s);
  ada.run->meeting.host(now, {goes.pass, Hosting::Stage::gone}, End::goodbye);
  pass(1s);
  ada.run->meeting.set_date(now, today());
  leave_once_others_have_come();
  expect_visit(goes.pass.who, came, came + 9000);
}

// An open bug: see docs/known-issues.md.
TEST_F(ASlowClock, DISABLED_OfARunThatMetNobodyMisdatesNoMessage) {
  const Date written = today();
  const EntryId message = act(ada, {.verb = Verb::say, .text = "Anybody?"}).value();
  pass(1s);
  stop(ada);
  gather(ada);
  leave_once_others_have_come();
  EXPECT_THAT(cy.run->meeting.history().transcript().date_of(message).date, about(written));
}

TEST_P(AWrongClock, CannotBeAnExcuseToRedateAnothersMessage) {
  gather(bo, cy, mal);
  const Date written = today();
  const EntryId message = act(bo, {.verb = Verb::say, .text = "Mine"}).value();
  push(mal, signed_by(mal, today(), Redated{9, {{message, written - kDay}}}));
  pass(2s);
  EXPECT_THAT(cy.run->meeting.history().transcript().date_of(message).date, about(written));
}

INSTANTIATE_TEST_SUITE_P(ByTwoHours, AWrongClock, testing::Values(7'200'000, -7'200'000),
                         [](const auto& each) { return each.param > 0 ? "Fast" : "Slow"; });

// Each author has seen a drawn part of what came before, and has a drawn clock.
TEST(AReply, StandsBehindAllThatItsAuthorHadSeen) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    Random random{seed};
    std::vector<Entry> messages;
    std::multimap<EntryId, EntryId> seen;
    for (uint64_t number = 0; number < 10; ++number) {
      Transcript own;
      for (const Entry& each : messages) {
        if (random.chance(0.7)) own.add(each);
      }
      Post post{.name = "Ada", .text = "Yes"};
      own.name_those_seen(post);
      messages.push_back(entry_by(stranger(number), random.below(9000), post));
      for (const Transcript::Place& place : own.order()) seen.emplace(messages.back().id, place.id);
      std::swap(messages.back(), messages[random.below(messages.size())]);
    }
    Transcript all;
    for (const Entry& each : messages) all.add(each);
    for (const auto& [reply, earlier] : seen)
      ASSERT_GT(all.place_of(reply).rank, all.place_of(earlier).rank) << seed;
  }
}

}  // namespace
}  // namespace tidemesh::meeting
