// What the attendance says of a call that goes on, and ends, while a pair of its members is cut off.

#include "meeting/history_rig.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;

class ALongCut : public Room {
 protected:
  void SetUp() override {
    step = 20ms;
    gather(ada, bo, cy, di, mal);
    pass(10s);
  }
  // Di and Mal have company, and so write that the other three have left.
  void cut_off_pair() {
    di.side = mal.side = 1;
    pass(80s);
  }
  void heal() {
    for (Laptop* each : {&ada, &bo, &cy, &di, &mal}) each->side = 0;
    pass(60s);
  }
  void say(Laptop& own) { order(own, {.verb = Verb::say, .text = "Still here"}); }
  void leave(Laptop& own) {
    own.run->meeting.leave(now);
    pass(200ms);
    own.run->mesh.leave(now);
    pass(200ms);
    stop(own);
  }
  static std::vector<Date> times_in(const std::vector<Attendee>& rows, const Laptop& of) {
    std::vector<Date> times;
    for (const Attendee& each : rows) {
      if (each.id == of.id) times.push_back(each.left);
    }
    return times;
  }
  // When each of its visits ended.
  void expect_times(const Laptop& of, const auto&... times) {
    for (const Laptop* at : {&ada, &bo, &cy, &di, &mal}) {
      if (!at->run) continue;
      EXPECT_THAT(times_in(at->run->meeting.attendance(), of), ElementsAre(times...))
          << of.name << " at " << at->name;
    }
  }
  // A node notes every 10 s that it is still in.
  static auto just_before(Date date) { return AllOf(Ge(date - 10'200), Le(date + 1000)); }
  static auto about(Date date) { return AllOf(Ge(date - 1000), Le(date + 30'000)); }
};

TEST_F(ALongCut, DoesNotEndTheVisitOfAHostWhoStaysOnAlone) {
  cut_off_pair();
  for (Laptop* each : {&bo, &cy}) leave(*each);
  const Date ended = today();
  pass(320s);
  heal();
  expect_times(ada, about(ended), 0u);
}

TEST_F(ALongCut, DoesNotEndTheVisitsOfThoseWhoLaterSleep) {
  cut_off_pair();
  const Date ended = today();
  ada.asleep = bo.asleep = cy.asleep = true;
  pass(320s);
  ada.asleep = bo.asleep = cy.asleep = false;
  heal();
  for (Laptop* each : {&ada, &bo, &cy}) expect_times(*each, about(ended), 0u);
}

TEST_F(ALongCut, NorIfEachWakesAloneAndIsRestarted) {
  cut_off_pair();
  const Date ended = today();
  ada.asleep = bo.asleep = cy.asleep = true;
  pass(320s);
  bo.side = 2;
  cy.side = 3;
  ada.asleep = bo.asleep = cy.asleep = false;
  pass(20s);
  for (Laptop* each : {&ada, &bo, &cy}) stop(*each);
  for (Laptop* each : {&ada, &bo, &cy}) start(*each);
  heal();
  for (Laptop* each : {&ada, &bo, &cy})
    EXPECT_THAT(times_in(di.run->meeting.attendance(), *each).front(), about(ended)) << each->name;
}

TEST_F(ALongCut, DoesNotEndTheVisitsOfThoseWhoSpeakAndThenCrash) {
  cut_off_pair();
  for (Laptop* each : {&ada, &bo, &cy}) say(*each);
  const Date crashed = today();
  for (Laptop* each : {&ada, &bo, &cy}) stop(*each);
  pass(5s);
  for (Laptop* each : {&ada, &bo}) start(*each);
  heal();
  for (Laptop* each : {&ada, &bo}) expect_times(*each, just_before(crashed), 0u);
  // To its watchers, one who never comes back may have crashed at the cut.
  EXPECT_EQ(rows_of(cy.id, di.run->meeting).at(0).end, Attendee::End::last_heard);
}

// Only their own disks know that they went on.
TEST_F(ALongCut, DoesNotEndTheVisitsOfThoseWhoCrashWithoutAWord) {
  cut_off_pair();
  const Date crashed = today();
  for (Laptop* each : {&ada, &bo, &cy}) stop(*each);
  for (Laptop* each : {&ada, &bo, &cy}) start(*each);
  heal();
  for (Laptop* each : {&ada, &bo, &cy}) expect_times(*each, just_before(crashed), 0u);
}

TEST_F(ALongCut, DoesNotDateTheGoodbyeOfSomebodyWhoseCompanyHasJustCrashed) {
  cut_off_pair();
  for (Laptop* each : {&bo, &cy}) stop(*each);
  const Date ended = today();
  pass(8s);
  leave(ada);
  start(ada);
  heal();
  expect_times(ada, about(ended), 0u);
}

TEST_F(ALongCut, IsNotCoveredByAGoodbyeJustAsItHeals) {
  const Date went = today();
  bo.side = 1;
  pass(320s);
  bo.side = 0;
  while (bo.run->mesh.linked().empty()) pass(step);
  pass(500ms);
  leave(bo);
  pass(20s);
  start(bo);
  pass(20s);
  EXPECT_THAT(times_in(ada.run->meeting.attendance(), bo).front(), about(went));
}

TEST_F(ALongCut, IsNotCoveredByWhatSomebodySaysAloneBeforeItSleepsOrLeaves) {
  const Date went = today();
  bo.side = 1;
  cy.side = 2;
  pass(80s);
  for (Laptop* each : {&bo, &cy}) say(*each);
  bo.asleep = true;
  leave(cy);
  pass(320s);
  bo.asleep = false;
  start(cy);
  heal();
  for (Laptop* each : {&bo, &cy}) expect_times(*each, about(went), 0u);
}

TEST_F(ALongCut, IsNotCoveredByAFastClockEither) {
  leave(bo);
  bo.ahead_ms = 60'000;
  gather(bo);
  pass(90s);
  stop(cy);
  pass(150s);
  const Date went = today();
  bo.side = 1;
  pass(150s);
  bo.asleep = true;
  pass(320s);
  bo.asleep = false;
  heal();
  EXPECT_THAT(times_in(ada.run->meeting.attendance(), bo), ElementsAre(testing::_, Le(went + 30'000), 0u));
}

TEST_F(ALongCut, OfAWitnessLongAfterwardsErasesNoTimeThatItHadSeen) {
  const Date went = today();
  cy.side = 1;
  pass(40s);
  say(cy);
  stop(cy);
  pass(200s);
  start(cy);
  heal();
  for (Laptop* witness : {&ada, &bo, &di, &mal}) {
    witness->side = 1;
    pass(100s);
    heal();
  }
  expect_times(cy, about(went), 0u);
}

TEST_F(ALongCut, DoesNotLetSomebodyWhoWasRemovedProlongItsVisitBySpeaking) {
  const Date went = today();
  bo.side = cy.side = 1;
  order(ada, Verb::remove, bo);
  pass(80s);
  say(bo);
  for (Laptop* each : {&bo, &cy}) stop(*each);
  order(ada, {.verb = Verb::admit, .who = bo.id.to_string(), .text = "Bo"});
  start(bo);
  heal();
  expect_times(bo, about(went), 0u);
}

using AMessage = ALongCut;

TEST_F(AMessage, FromARunThatFindsNobodyHidesNoCrashOfTheRunBefore) {
  const Date crashed = today();
  stop(bo);
  pass(60s);
  bo.side = 1;
  start(bo);
  catch_up(bo);
  say(bo);
  pass(10s);
  heal();
  expect_times(bo, about(crashed), 0u);
}

TEST_F(AMessage, HidesNoCrashThatFollowedItOrCameBeforeItsVisit) {
  stop(bo);
  bo.ahead_ms = kHour;
  start(bo);
  pass(40s);
  for (Laptop* each : {&bo, &cy}) say(*each);
  const Date crashed = today();
  for (Laptop* each : {&bo, &cy}) stop(*each);
  pass(45s);
  for (Laptop* each : {&bo, &cy}) start(*each);
  pass(10s);
  for (Laptop* each : {&bo, &cy}) say(*each);
  pass(10s);
  expect_times(bo, Ge(kToday), Ge(crashed), 0u);
  expect_times(cy, about(crashed), 0u);
}

}  // namespace
}  // namespace tidemesh::meeting
