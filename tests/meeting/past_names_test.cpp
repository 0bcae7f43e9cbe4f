// Visits, messages and ballots keep the names of their time.

#include "meeting/attendance_sheet.h"
#include "meeting/room.h"
#include "meeting/votes/ballot_list.h"

namespace tidemesh::meeting {
namespace {

using testing::ElementsAre;

class APastCall : public Room {
 protected:
  void SetUp() override { gather(ada, bo, cy); }

  void vouch(const std::string& name) {
    order(ada, {.verb = Verb::admit, .who = bo.id.to_string(), .text = name});
  }
  void vote() {
    order(ada, {.verb = Verb::ask, .text = "Go?"});
    order(bo, {.verb = Verb::vote, .text = "yes"});
    pass(1s);
  }
  void take_part() {
    order(bo, {.verb = Verb::say, .text = "Here"});
    vote();
    order(ada, {Verb::close_vote});
  }
  void adjourn(int days) {
    for (Laptop* each : {&bo, &cy, &ada}) {
      each->run->meeting.leave(now);
      pass(1s);
    }
    stop_all();
    now += days * 24h;
  }

  // Bo's visits, then its messages, then its ballots. A name that is vouched for ends in "!".
  std::vector<std::string> names() const {
    const Meeting& at = ada.run->meeting;
    std::vector<std::string> all;
    for (const Attendee& row : at.attendance()) {
      if (row.id == bo.id)
        all.push_back(row.name + (row.vouched ? "!" : "") + (row.admitted ? "" : " unadmitted"));
    }
    for (const EntryId id : at.history().transcript().messages_by(bo.id)) {
      const Entry message = at.history().archive().find(id).value();
      const std::string* vouched = name_vouched_in(at.log().orders(), at.history().attendance(), bo.id,
                                                   at.history().transcript().date_of(id));
      all.push_back(vouched != nullptr ? *vouched + "!" : said_in(message).value().name);
    }
    for (const Poll& poll : polls_in(at.log())) {
      for (const ListedBallot& row :
           list_ballots(at.log(), at.history().ballots(), poll, AttendanceSheet{at}.claimed_by_voters(poll)))
        all.push_back(row.name + (row.certificate != nullptr ? "!" : ""));
    }
    return all;
  }
};

TEST_F(APastCall, KeepsItsVouchedNamesWhenTheAdmissionRunsOut) {
  vouch("Grace");
  take_part();
  adjourn(31);
  gather(ada, bo, cy);
  take_part();
  EXPECT_THAT(names(), ElementsAre("Grace!", "Bo", "Grace!", "Bo", "Grace!", "Bo"));
}

TEST_F(APastCall, InWhichTheAdmissionRunsOutIsVouchedForUntilThatPersonLeaves) {
  order(ada, {.verb = Verb::admit, .who = bo.id.to_string(), .text = "Grace", .days = 1});
  adjourn(1);
  now -= 30s;
  gather(ada, bo, cy);
  pass(40s);
  take_part();
  bo.run->meeting.leave(now);
  pass(1s);
  stop(bo);
  gather(bo);
  take_part();
  EXPECT_THAT(names(), ElementsAre("Grace!", "Grace!", "Bo", "Grace!", "Bo", "Grace!", "Bo"));
}

TEST_F(APastCall, OfTheFirstReleaseEndsAVisitAtARemovalThatItsNodeRanOnAfter) {
  const Date came = today() - kDay;
  stop(ada);
  append_record(ada.disk, key, signed_by(di, came + 41'000, Visit{RunTag{7}, "Di", came, came + 41'000}));
  append_record(ada.disk, key, signed_by(ada, came + 12'000, Removal{di.id, "Di"}));
  gather(ada);
  const std::vector<Attendee> rows = ada.run->meeting.attendance();
  const auto row = std::ranges::find(rows, di.id, &Attendee::id);
  ASSERT_NE(row, rows.end());
  EXPECT_EQ(row->left, came + 12'000);
  EXPECT_TRUE(row->admitted);
}

TEST_F(APastCall, AfterAnOldRemovalWasUndoneIsNotMarked) {
  adjourn(1);
  append_record(ada.disk, key, signed_by(ada, today() - kHour, Removal{bo.id, "Bo"}));
  append_record(ada.disk, key,
                signed_by(ada, today() - kHour / 2, Certificate{bo.id, "Grace", today() + kDay}));
  gather(ada, bo, cy);
  EXPECT_THAT(names(), ElementsAre("Bo", "Grace!"));
}

TEST_F(APastCall, NorIfThisReleaseUndidIt) {
  adjourn(1);
  append_record(ada.disk, key, signed_by(ada, today() - kHour, Removal{bo.id, "Bo"}));
  gather(ada, cy);
  vouch("Grace");
  pass(1min);
  gather(bo);
  EXPECT_THAT(names(), ElementsAre("Bo", "Grace!"));
}

TEST_F(APastCall, KeepsTheNameOfAnOldAdmissionThatWasOftenRenewed) {
  const Date first = today() - 1000;
  adjourn(1);
  for (const Date date : {first, first + 3 * kHour, first + 6 * kHour, first + 9 * kHour})
    append_record(ada.disk, key, signed_by(ada, date, Certificate{bo.id, "Grace", date + 3 * kHour}));
  gather(ada, cy);
  EXPECT_THAT(names(), ElementsAre("Grace!"));
}

TEST_F(APastCall, KeepsTheNamesOnBallotsThatABusyChairHadCountedBeforeItsDismissal) {
  order(ada, Verb::appoint, cy);
  ada.side = 1;
  order(cy, {.verb = Verb::admit, .who = bo.id.to_string(), .text = "Grace"});
  for (int turn = 0; turn < 300; ++turn) order(cy, turn % 2 == 0 ? Verb::mute : Verb::unmute, bo);
  order(cy, {.verb = Verb::ask, .text = "Go?"});
  order(bo, {.verb = Verb::vote, .text = "yes"});
  pass(1s);
  order(cy, {.verb = Verb::close_vote, .at_once = true});
  order(ada, {.verb = Verb::dismiss, .who = cy.id.to_string(), .at_once = true});
  ada.side = 0;
  pass(1min);
  EXPECT_EQ(names().back(), "Grace!");
}

TEST_F(APastCall, DISABLED_KeepsTheNamesThatADismissedChairVouchedFor) {
  order(ada, Verb::appoint, cy);
  ada.side = 1;
  order(cy, {.verb = Verb::admit, .who = bo.id.to_string(), .text = "Grace"});
  order(bo, {.verb = Verb::say, .text = "Here"});
  order(ada, {.verb = Verb::dismiss, .who = cy.id.to_string(), .at_once = true});
  ada.side = 0;
  pass(20s);
  EXPECT_THAT(names(), ElementsAre("Grace!", "Grace!"));
}

TEST_F(APastCall, KeepsThemAfterARemoval) {
  vouch("Grace");
  take_part();
  order(ada, Verb::remove, bo);
  pass(40s);
  EXPECT_THAT(names(), ElementsAre("Grace!", "Grace!", "Grace!"));
}

TEST_F(APastCall, IsNotTakenOverByTheNextUserOfTheComputer) {
  take_part();
  adjourn(1);
  bo.name = "Hassan";
  gather(ada, bo, cy);
  EXPECT_THAT(names(), ElementsAre("Bo", "Hassan", "Bo", "Bo"));
  vouch("Hassan");
  take_part();
  EXPECT_THAT(names(), ElementsAre("Bo", "Hassan!", "Bo", "Hassan!", "Bo", "Hassan!"));
}

TEST_F(APastCall, IsNotChangedByAChairWithASlowClockWhoIsAlone) {
  take_part();
  adjourn(1);
  ada.ahead_ms = -1000 * static_cast<int64_t>(kDay);
  gather(ada);
  order(ada, Verb::remove, bo);
  EXPECT_THAT(names(), ElementsAre("Bo", "Bo", "Bo"));
  stop(ada);
  ada.ahead_ms = -2 * static_cast<int64_t>(kDay);
  gather(ada);
  vouch("Hassan");
  EXPECT_THAT(names(), ElementsAre("Bo", "Bo", "Bo"));
}

TEST_F(APastCall, NorByOneWhoHadMissedItOnceOthersHaveCome) {
  order(ada, Verb::appoint, cy);
  stop(ada);
  stop(bo);
  gather(bo, di);
  order(bo, {.verb = Verb::say, .text = "Here"});
  stop_all();
  now += 24h;
  ada.ahead_ms = -2 * static_cast<int64_t>(kDay);
  gather(ada);
  vouch("Hassan");
  order(ada, Verb::remove, bo);
  gather(cy, di);
  pass(15s);
  EXPECT_THAT(names(), ElementsAre("Bo", "Bo", "Bo"));
}

TEST_F(APastCall, KeepsItsMarkWhenThatPersonFirstBecomesAChair) {
  stop(bo);
  cy.side = bo.side = 1;
  order(ada, Verb::remove, bo);
  pass(40s);
  gather(bo);
  pass(20s);
  cy.side = bo.side = 0;
  pass(40s);
  adjourn(1);
  gather(ada, cy);
  ASSERT_THAT(names(), ElementsAre("Bo", "Bo unadmitted"));
  vouch("Bo");
  order(ada, Verb::appoint, bo);
  EXPECT_TRUE(cy.log().is_chair(bo.id));
  EXPECT_THAT(names(), ElementsAre("Bo", "Bo unadmitted"));
}

TEST_F(APastCall, KeepsItsMarkWhenThatPersonIsSoonAdmittedAgain) {
  cy.side = bo.side = 1;
  order(ada, Verb::remove, bo);
  pass(40s);
  cy.side = bo.side = 0;
  pass(40s);
  ASSERT_THAT(names(), ElementsAre("Bo unadmitted"));
  vouch("Bo");
  pass(20s);
  EXPECT_THAT(names(), ElementsAre("Bo unadmitted", "Bo!"));
}

TEST_F(APastCall, KeepsTheVouchedNameOfAVisitWhoseEndIsUnknown) {
  pass(20s);
  vouch("Grace");
  take_part();
  stop_all();
  now += 24h;
  gather(ada);
  EXPECT_THAT(names(), ElementsAre("Grace!", "Grace!", "Grace!"));
}

TEST(TheSpansOfAnOrder, LeaveOutTheWidestGaps) {
  EXPECT_THAT(spans_over({9, 5, 9}), ElementsAre(5, 5, 9, 9));
  EXPECT_THAT(spans_over({1, 2, 3, 10, 20, 30, 40, 50, 60, 9000}),
              ElementsAre(1, 3, 10, 10, 20, 20, 30, 30, 40, 40, 50, 50, 60, 60, 9000, 9000));
}

}  // namespace
}  // namespace tidemesh::meeting
