// Visits, messages and ballots keep the names of their time.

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
      const std::string* vouched = name_vouched_in(at.log().orders(), message);
      all.push_back(vouched != nullptr ? *vouched + "!" : said_in(message).value().name);
    }
    for (const Poll& poll : polls_in(at.log())) {
      for (const ListedBallot& row :
           list_ballots(at.log(), at.history().ballots(), poll, at.claimed_attendance()))
        all.push_back(row.name + (row.is_vouched ? "!" : ""));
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

TEST(TheSpansOfAnOrder, LeaveOutTheWidestGaps) {
  EXPECT_THAT(spans_over({9, 5, 9}), ElementsAre(5, 5, 9, 9));
  EXPECT_THAT(spans_over({1, 2, 3, 10, 20, 30, 40, 50, 60, 9000}),
              ElementsAre(1, 3, 10, 10, 20, 20, 30, 30, 40, 40, 50, 50, 60, 60, 9000, 9000));
}

}  // namespace
}  // namespace tidemesh::meeting
