#include "meeting/gathering.h"
#include "meeting/history_rig.h"

namespace tidemesh::meeting {
namespace {

using testing::ElementsAre;
using Verb = Action::Verb;
using WrongClock = Gathering;

constexpr auto kMonth = static_cast<int64_t>(30 * kDay);

TEST_F(WrongClock, EverybodySeesEveryMessageAndEachReplyComesAfterItsQuestion) {
  Machine &ada = add(), &bo = add(2 * kHour), &cy = add(kMonth),
          &di = add(-static_cast<int64_t>(kToday - kDay));
  int number = 0;
  for (Machine* speaker : {&bo, &ada, &cy, &di, &ada}) EXPECT_TRUE(say(*speaker, std::to_string(++number)));
  for (Machine& each : machines)
    EXPECT_THAT(chat_at(each.run->meeting), ElementsAre("1", "2", "3", "4", "5"));
}

TEST_F(WrongClock, AHandIsLoweredAndRaisedAgainAndTheLineIsInTheOrderOfRaising) {
  Machine &ada = add(), &bo = add(2 * kHour), &cy = add(-kMonth);
  for (Machine* each : {&bo, &cy}) ASSERT_TRUE(act(*each, {.verb = Verb::hand, .on = true}));
  EXPECT_THAT(ada->view(now).hands, ElementsAre(bo.id(), cy.id()));
  ASSERT_TRUE(act(ada, {Verb::lower_hand, bo.id().to_string()}));
  EXPECT_THAT(cy->view(now).hands, ElementsAre(cy.id()));
  ASSERT_TRUE(act(bo, {.verb = Verb::hand, .on = true}));
  EXPECT_THAT(ada->view(now).hands, ElementsAre(cy.id(), bo.id()));
}

TEST_F(WrongClock, SignalsShowOnceADateThatWasAheadIsPutRight) {
  Machine &ada = add(), &bo = add(kMonth);
  for (int call = 0; call < 2; ++call) {
    bo->set_signal(now, Signal::Kind::recording, true);
    ASSERT_TRUE(act(bo, {.verb = Verb::hand, .on = true}));
    EXPECT_THAT(ada->view(now).hands, ElementsAre(bo.id()));
    EXPECT_THAT(ada->view(now).recording, ElementsAre(bo.id()));
    bo.clock_ahead = 0;
    start(bo);
    run_for(4s);
  }
}

TEST_F(WrongClock, AHandStaysUpWhenAnEarlierRunsLaterStampComesAcrossACut) {
  Machine &ada = add(), &bo = add(kMonth);
  ASSERT_TRUE(act(bo, {.verb = Verb::hand, .on = true}));
  bo.clock_ahead = 0;
  bo.disk.clear();
  bo.side = 1;
  start(bo);
  run_for(3s);
  ASSERT_TRUE(act(bo, {.verb = Verb::hand, .on = true}));
  bo.side = 0;
  run_for(10s);
  EXPECT_THAT(ada->view(now).hands, ElementsAre(bo.id()));
}

TEST_F(WrongClock, ThatIsAheadExpiresNobodyWhereAllCameThroughTheWaitingRoom) {
  Machine& ada = add();
  ASSERT_TRUE(act(ada, {.verb = Verb::door, .door = DoorMode::waiting_room}));
  for (int count = 0; count < 3; ++count) add();
  ASSERT_TRUE(act(ada, {.verb = Verb::admit, .all = true}));
  run_for(10s);
  Machine& bo = machines[1];
  bo.clock_ahead = 2 * kMonth;
  for (const bool restarts : {false, true}) {
    if (restarts) start(bo);
    bo->set_date(now, today() + 2 * kMonth);
    run_for(40s);
    EXPECT_EQ(bo->standing(now), Standing::admitted) << restarts;
    EXPECT_EQ(bo.run->mesh.members().size(), 3u) << restarts;
  }
}

TEST_F(WrongClock, ACheatCannotMakeItHoldUpItsOwnersMessages) {
  Machine &ada = add(), &bo = add(2 * kHour);
  const Stamp last_allowed = kLatestDate + today() + 2 * kHour;
  ASSERT_TRUE(bo->submit(now, Entry::sign(kCy, bo->log().key(), last_allowed, Post{.text = "cheat"})));
  run_for(1s);
  ASSERT_TRUE(say(bo, "honest"));
  run_for(5s);
  EXPECT_THAT(chat_at(ada.run->meeting), testing::Contains("honest"));
}

TEST_F(WrongClock, NorHideTheOthersMessagesAndSignalsFromOneThatIsBehind) {
  Machine &ada = add(), &bo = add(), &cy = add(-kMonth);
  ASSERT_TRUE(
      bo->submit(now, Entry::sign(kCy, bo->log().key(), kLatestDate + today(), Post{.text = "cheat"})));
  run_for(1s);
  ASSERT_TRUE(say(bo, "question"));
  ASSERT_TRUE(say(cy, "answer"));
  ASSERT_TRUE(act(bo, {.verb = Verb::hand, .on = true}));
  for (Machine* each : {&ada, &cy})
    EXPECT_THAT(chat_at(each->run->meeting), ElementsAre("cheat", "question", "answer"));
  EXPECT_THAT(cy->view(now).hands, ElementsAre(bo.id()));
}

TEST_F(WrongClock, NorIfNoChairIsThere) {
  Machine &ada = add(), &bo = add(), &di = add();
  ada.run.reset();
  Machine& cy = add(-kMonth);
  run_for(5s);
  ASSERT_TRUE(
      bo->submit(now, Entry::sign(kCy, bo->log().key(), kLatestDate + today(), Post{.text = "cheat"})));
  run_for(1s);
  ASSERT_TRUE(say(di, "question"));
  run_for(10s);
  EXPECT_THAT(chat_at(cy.run->meeting), testing::Contains("question"));
}

TEST_F(WrongClock, NoDateIsRefusedAndNoneKeepsAMessageLast) {
  Machine &ada = add(), &bo = add();
  for (int liar = 0; liar < 5; ++liar) add(12 * kMonth);
  ASSERT_TRUE(bo->submit(now, Entry::sign(kCy, bo->log().key(), kLatestStamp, Post{.text = "cheat"})));
  ASSERT_TRUE(say(bo, "question"));
  ASSERT_TRUE(say(ada, "answer"));
  Machine& late = add();
  run_for(10s);
  for (Machine* each : {&ada, &bo, &late})
    EXPECT_THAT(chat_at(each->run->meeting), ElementsAre("cheat", "question", "answer"));
}

TEST_F(WrongClock, DoesNotMakeItsOwnersAttendanceFalse) {
  for (const int64_t ahead : {-3 * int64_t{kHour}, 3 * int64_t{kHour}}) {
    machines.clear();
    Machine& ada = add();
    const Date came = today();
    Machine& bo = add(ahead);
    run_for(10s);
    const Date went = today();
    bo->leave(now);
    run_for(2s);
    const Attendee row = rows_of(bo.id(), ada.run->meeting).at(0);
    EXPECT_NEAR(row.arrived, came, 2000);
    EXPECT_NEAR(row.left, went, 1000);
  }
}

TEST_F(WrongClock, OfAChairWithOneCompanionIsSaidToHaveDatedThatVisitUnlessAThirdSettlesIt) {
  Machine &ada = add(-3 * int64_t{kHour}), &bo = add();
  run_for(5s);
  EXPECT_THAT(ada->view(now).attendance_disputed, testing::ElementsAre(bo.id()));
  add();
  run_for(30s);
  EXPECT_THAT(ada->view(now).attendance_disputed, testing::IsEmpty());
  EXPECT_NEAR(rows_of(bo.id(), ada.run->meeting).at(0).arrived, kToday + 3000, 2000);
}

TEST_F(WrongClock, ChairsWhoDifferDoNotMakeOthersWriteTheirVisitsOverAndOver) {
  Machine &ada = add(), &bo = add(-kMonth);
  ASSERT_TRUE(act(ada, {Verb::appoint, bo.id().to_string()}));
  add();
  add(-kMonth);
  run_for(30s);
  const size_t before = ada->history().archive().size(Section::visits);
  run_for(60s);
  EXPECT_EQ(ada->history().archive().size(Section::visits), before);
}

TEST_F(WrongClock, NorThatOfTheFirstToComeOnceOthersShowItToBeWrong) {
  const Date came = today();
  Machine &ada = add(-3 * int64_t{kHour}), &bo = add();
  add();
  run_for(10s);
  for (const Attendee& row : ada->attendance()) EXPECT_NEAR(row.arrived, came, 10'000);
  EXPECT_EQ(bo->attendance().size(), 3u);
}

}  // namespace
}  // namespace tidemesh::meeting
