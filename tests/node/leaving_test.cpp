#include <gmock/gmock.h>

#include "node/gathering.h"

namespace tidemesh::test {
namespace {

class ALeaver : public testing::Test {
 protected:
  Result<> leave(size_t who) {
    call[who].leave(call.now);
    for (const Instant end = call.now + 60s; call.now < end && !call[who].has_left();) call.run_for(100ms);
    EXPECT_TRUE(call[who].has_left());
    return call[who].check_handed_over();
  }
  void cut_off(size_t who, Duration length) {
    call.machines[who].side = 1;
    call.run_for(length);
  }
  void say(size_t who) { ASSERT_TRUE(call[who].meeting().act(call.now, {.text = "The bridge is down."})); }
  // Only the second is left.
  void meet_next_day_without_the_third() {
    for (const size_t each : {0, 1}) ASSERT_TRUE(leave(each));
    for (Gathering::Machine& each : call.machines) each.node.reset();
    call.now += 20h;
    for (const size_t each : {0, 1}) call.start(each);
    call.run_for(1min);
    say(1);
    EXPECT_TRUE(leave(0));
  }

  Gathering call{3};
};

TEST_F(ALeaver, FailsInACutThoughAllTheOthersHaveBeenGivenUp) {
  cut_off(2, 1min);
  ASSERT_EQ(call[2].status(call.now).members, 1u);
  say(2);
  EXPECT_FALSE(leave(2));
}

TEST_F(ALeaver, AndLongForgotten) {
  cut_off(2, 30min);
  say(2);
  EXPECT_FALSE(leave(2));
}

TEST_F(ALeaver, AndAfterARestartInTheSameCut) {
  cut_off(2, 1s);
  say(2);
  call.run_for(1s);
  for (int again = 0; again < 2; ++again) {
    call.start(2);
    call.run_for(10s);
    EXPECT_FALSE(leave(2));
  }
}

TEST_F(ALeaver, FailsOnTheSmallSideOfACutAfterTheOnlyOtherThereHasRestartedAndLeft) {
  call = Gathering{5};
  for (const size_t each : {1, 2}) cut_off(each, 1s);
  for (const size_t each : {1, 2}) call.start(each);
  call.run_for(1min);
  say(2);
  call.run_for(1s);
  EXPECT_TRUE(leave(1));
  EXPECT_FALSE(leave(2));
}

TEST_F(ALeaver, SucceedsOnceAMajorityHasItsMessageThoughARelayIsAway) {
  call[2].meeting().set_joined(call.now, false);
  call.run_for(3s);
  meet_next_day_without_the_third();
  EXPECT_TRUE(leave(1));
}

TEST_F(ALeaver, SucceedsWhenShutOutIfItsLastRunHandedAllOver) {
  say(2);
  call.run_for(1s);
  ASSERT_TRUE(leave(2));
  ASSERT_TRUE(call[0].meeting().act(
      call.now, {.verb = meeting::Action::Verb::remove, .who = call[2].id().to_string()}));
  call.start(2);
  call.run_for(20s);
  EXPECT_TRUE(leave(2));
}

TEST_F(ALeaver, SucceedsInASecondCallThatTheLastLeaverStaysAwayFrom) {
  for (const size_t each : {0, 1, 2}) ASSERT_TRUE(leave(each));
  call.machines[2].node.reset();
  for (const size_t each : {0, 1}) call.start(each);
  call.run_for(1min);
  for (const size_t each : {0, 1}) EXPECT_TRUE(leave(each)) << each;
}

TEST_F(ALeaver, SucceedsWhenAllGoAtOnce) {
  say(2);
  call.run_for(1s);
  for (const size_t each : {0, 1, 2}) call[each].leave(call.now);
  for (const size_t each : {0, 1, 2}) EXPECT_TRUE(leave(each)) << each;
}

TEST_F(ALeaver, FailsIfTheOnlyOneWhoStaysCannotSaveWhatItHolds) {
  ASSERT_TRUE(leave(2));
  call.machines[0].disk_works = false;
  say(1);
  call.run_for(10s);
  EXPECT_FALSE(leave(1));
}

TEST_F(ALeaver, WaitsUntilItsGoodbyeIsOnTheDiskOfOneWhoStays) {
  ASSERT_TRUE(leave(2));
  call.run_for(5s);
  call.machines[0].disk_works = false;
  call[1].leave(call.now);
  call.run_for(2s);
  EXPECT_FALSE(call[1].has_left());
  call.machines[0].disk_works = true;
  EXPECT_TRUE(leave(1));
}

TEST_F(ALeaver, IsNotAwaitedAfterAShortBreak) {
  for (const int side : {0, 1}) {
    call = Gathering{2};
    call.run_for(10s);
    call.machines[1].side = side;
    call[1].leave(call.now);
    call.run_for(1500ms);
    call.machines[1].side = 0;
    std::ignore = leave(1);
    call.run_for(1min);
    const Instant asked_at = call.now;
    std::optional<meeting::Verdict> verdict;
    while (!(verdict = call[0].meeting().verdict(meeting::Matter::chat, asked_at, call.now)))
      call.run_for(100ms);
    EXPECT_TRUE(verdict->is_whole()) << "cut off: " << side;
  }
}

TEST_F(ALeaver, SucceedsAloneOnALaterDayIfItSawAllTheOthersGo) {
  for (const size_t each : {2, 1, 0}) ASSERT_TRUE(leave(each));
  call.start(0);
  call.run_for(10s);
  say(0);
  EXPECT_TRUE(leave(0));
}

TEST_F(ALeaver, SoItDoesWithAnOrder) {
  cut_off(0, 1min);
  ASSERT_TRUE(call[0].meeting().act(call.now, {.verb = meeting::Action::Verb::title, .text = "Flood"}));
  const Result<> left = leave(0);
  ASSERT_FALSE(left);
  EXPECT_THAT(left.error().message, testing::HasSubstr("orders"));
}

TEST_F(ALeaver, WhoChairsAndIsLastOutSucceedsThoughSomebodyCrashedBeforeItsOrder) {
  call = Gathering{4};
  call.run_for(10s);
  call.machines[3].node.reset();
  call.run_for(30s);
  ASSERT_TRUE(call[0].meeting().act(call.now, {.verb = meeting::Action::Verb::title, .text = "Flood"}));
  call.run_for(3s);
  for (const size_t each : {1, 2, 0}) EXPECT_TRUE(leave(each)) << each;
}

TEST_F(ALeaver, WhoChairsFailsIfOnlyTheSmallSideOfACutHasHadItsOrder) {
  call = Gathering{6};
  call.run_for(10s);
  cut_off(0, 0s);
  cut_off(5, 1min);
  ASSERT_TRUE(call[0].meeting().act(call.now, {.verb = meeting::Action::Verb::title, .text = "Flood"}));
  call.run_for(3s);
  std::ignore = leave(5);
  EXPECT_FALSE(leave(0));
  EXPECT_FALSE(call[0].check_orders_held());
}

TEST_F(ALeaver, SucceedsForAllOnceTheCutHasHealed) {
  cut_off(2, 1min);
  say(2);
  call.machines[2].side = 0;
  call.run_for(1min);
  for (const size_t each : {0, 1, 2}) EXPECT_TRUE(leave(each)) << each;
}

TEST_F(ALeaver, SucceedsForAllOnceOneWhoCrashedIsBack) {
  call.machines[2].node.reset();
  call.run_for(1min);
  call.start(2);
  call.run_for(5s);
  for (const size_t each : {2, 1, 0}) EXPECT_TRUE(leave(each)) << each;
}

TEST_F(ALeaver, OneWhoIsShutOutFailsAfterARestartToo) {
  call.machines[2].side = 1;
  say(2);
  ASSERT_TRUE(call[0].meeting().act(
      call.now, {.verb = meeting::Action::Verb::remove, .who = call[2].id().to_string()}));
  call.run_for(1s);
  call.start(2);
  call.machines[2].side = 0;
  call.run_for(20s);
  ASSERT_FALSE(call[2].meeting().is_admitted());
  EXPECT_FALSE(leave(2));
}

TEST_F(ALeaver, OneWhoIsShutOutFailsOnlyForWordsThatNobodyHas) {
  call.machines[2].side = 1;
  say(2);
  for (const size_t each : {1, 2}) {
    ASSERT_TRUE(call[0].meeting().act(
        call.now, {.verb = meeting::Action::Verb::remove, .who = call[each].id().to_string()}));
  }
  call.run_for(1s);
  call.machines[2].side = 0;
  call.run_for(20s);
  ASSERT_FALSE(call[2].meeting().is_admitted());
  EXPECT_FALSE(leave(2));
  EXPECT_TRUE(leave(1));
  call.run_for(1min);
  EXPECT_TRUE(leave(0));
}

}  // namespace
}  // namespace tidemesh::test
