#include "meeting/gathering.h"

namespace tidemesh::meeting {
namespace {

using testing::ElementsAre;
using Verb = Action::Verb;
using WrongClock = Gathering;

constexpr auto kMonth = static_cast<int64_t>(30 * kDay);

std::vector<std::string> chat_of(const Log& log) {
  std::map<std::pair<Stamp, EntryId>, std::string> in_order;
  for (const Entry& entry : log.all<Chat>()) in_order[entry.order()] = entry.as<Chat>()->text;
  const auto texts = std::views::values(in_order);
  return {texts.begin(), texts.end()};
}

TEST_F(WrongClock, EverybodySeesEveryMessageAndEachReplyComesAfterItsQuestion) {
  Machine &ada = add(), &bo = add(2 * kHour), &cy = add(kMonth),
          &di = add(-static_cast<int64_t>(kToday - kDay));
  int number = 0;
  for (Machine* speaker : {&bo, &ada, &cy, &di, &ada}) EXPECT_TRUE(say(*speaker, std::to_string(++number)));
  for (Machine& each : machines) EXPECT_THAT(chat_of(each->log()), ElementsAre("1", "2", "3", "4", "5"));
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
  ASSERT_TRUE(bo->submit(now, Entry::sign(kCy, bo->log().key(), last_allowed, Chat{0, "", "cheat"})));
  run_for(1s);
  ASSERT_TRUE(say(bo, "honest"));
  run_for(5s);
  EXPECT_THAT(chat_of(ada->log()), testing::Contains("honest"));
}

TEST_F(WrongClock, NorHideTheOthersMessagesAndSignalsFromOneThatIsBehind) {
  Machine &ada = add(), &bo = add(), &cy = add(-kMonth);
  ASSERT_TRUE(
      bo->submit(now, Entry::sign(kCy, bo->log().key(), kLatestDate + today(), Chat{0, "", "cheat"})));
  run_for(1s);
  ASSERT_TRUE(say(bo, "question"));
  ASSERT_TRUE(say(cy, "answer"));
  ASSERT_TRUE(act(bo, {.verb = Verb::hand, .on = true}));
  for (Machine* each : {&ada, &cy})
    EXPECT_THAT(chat_of((*each)->log()), ElementsAre("cheat", "question", "answer"));
  EXPECT_THAT(cy->view(now).hands, ElementsAre(bo.id()));
}

// Without a chair, it cannot tell the others' date from that of made-up members.
TEST_F(WrongClock, DISABLED_NorIfNoChairIsThere) {
  Machine &ada = add(), &bo = add(), &di = add();
  ada.run.reset();
  Machine& cy = add(-kMonth);
  run_for(5s);
  ASSERT_TRUE(
      bo->submit(now, Entry::sign(kCy, bo->log().key(), kLatestDate + today(), Chat{0, "", "cheat"})));
  run_for(1s);
  ASSERT_TRUE(say(di, "question"));
  run_for(10s);
  EXPECT_THAT(chat_of(cy->log()), testing::Contains("question"));
}

TEST_F(WrongClock, MadeUpMembersCannotRaiseTheLimitOnStamps) {
  Machine &ada = add(), &bo = add();
  for (int liar = 0; liar < 5; ++liar) add(12 * kMonth);
  const Entry cheat = Entry::sign(kCy, bo->log().key(), kLatestDate + today() + kMonth, Chat{0, "", "cheat"});
  for (Machine* each : {&ada, &bo}) EXPECT_FALSE((*each)->submit(now, cheat));
  ASSERT_TRUE(say(bo, "honest"));
  EXPECT_THAT(chat_of(ada->log()), ElementsAre("honest"));
}

}  // namespace
}  // namespace tidemesh::meeting
