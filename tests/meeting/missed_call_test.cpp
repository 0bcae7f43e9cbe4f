#include <fmt/format.h>

#include "meeting/assembly.h"
#include "meeting/history_rig.h"
#include "meeting/votes/close_wait.h"

// Answers at a node that may have missed a call, and about one that has been shut out.
namespace tidemesh::meeting {
namespace {

using enum Verdict::Kind;
using Verb = Action::Verb;

struct Calls : testing::Test, Assembly {
  void expect(const Seat& seat, Verdict::Kind kind) {
    for (const Matter matter : {Matter::chat, Matter::attendance, Matter::votes}) {
      const Verdict verdict = ask(seat, matter);
      EXPECT_EQ(verdict.kind, kind) << seat.number << ": " << verdict.why;
    }
  }
  // The organiser leaves last, and so has every seal.
  void end_call() {
    for (Seat& seat : seats | std::views::reverse) {
      if (seat.run) leave(seat);
    }
  }
  void begin_call(std::initializer_list<size_t> numbers, Duration after = 24h) {
    now += after;
    for (const size_t number : numbers) start(seats[number]);
    pass(6s);
  }
  void order(const Action& action) {
    ASSERT_TRUE(seats[0]->act(now, action));
    pass(3s);
  }
  void vote(std::initializer_list<size_t> numbers, const std::string& choice) {
    for (const size_t number : numbers)
      ASSERT_TRUE(seats[number]->act(now, {.verb = Verb::vote, .text = choice}));
    pass(3s);
  }
  bool can_close() { return close().has_value(); }
  Result<Action> close(const std::string& question = "") {
    const Meeting& meeting = seats[0].run->meeting;
    Action action{.verb = Verb::close_vote};
    if (!question.empty()) action.question = fmt::format("{:016x}", open_question(meeting.log(), question));
    const CloseWait wait = CloseWait::begin(now, meeting, seats[0].id(), action).value();
    while (!wait.poll(now, meeting)) pass(step);
    return wait.poll(now, meeting).value();
  }
};

struct AMissedCall : Calls {
  void begin_vote() {
    gather(4);
    order({.verb = Verb::ask, .text = "Move the depot?"});
    vote({0}, "Yes");
  }
  // Those who run on are cut off meanwhile, each by itself.
  void vote_unseen(std::initializer_list<size_t> numbers) {
    for (Seat& seat : seats) seat.side = seat.run ? 1 + static_cast<int>(seat.number) : 0;
    begin_call(numbers, 0s);
    vote(numbers, "No");
    for (const size_t number : numbers) leave(seats[number]);
    for (Seat& seat : seats) seat.side = 0;
  }
};

TEST_F(AMissedCall, IsNotMadeGoodByANewcomer) {
  begin_vote();
  end_call();
  begin_call({1, 2, 3}, 1min);
  vote({1, 2, 3}, "No");
  end_call();
  begin_call({0}, 1min);
  add();
  for (int round = 0; round < 2; ++round, end_call(), begin_call({0, 4}, 1min)) {
    pass(6s);
    expect(seats[0], but_for_silent);
    expect(seats[4], but_for_silent);
    EXPECT_FALSE(can_close());
  }
  begin_call({1}, 0s);
  for (const size_t number : {0, 4}) {
    EXPECT_EQ(ask(seats[number], Matter::chat).kind, whole);
    EXPECT_EQ(ask(seats[number], Matter::attendance).kind, whole);
  }
  EXPECT_THAT(seats[0]->view(now).votes.at(0).counts, testing::ElementsAre(1, 3, 0));
  EXPECT_FALSE(can_close()) << "the other two may have met again";
  begin_call({2}, 0s);
  expect(seats[0], whole);
  expect(seats[4], whole);
  EXPECT_TRUE(can_close());
  EXPECT_THAT(seats[0]->view(now).votes.at(0).counts, testing::ElementsAre(1, 3, 0));
}

TEST_F(AMissedCall, KeepsAChairWhoWakesAloneFromClosingAVote) {
  begin_vote();
  add();
  pass(6s);
  seats[4].run.reset();
  pass(1min);
  seats[0].is_paused = true;
  vote({1, 2, 3}, "No");
  for (const size_t number : {3, 2, 1}) leave(seats[number]);
  pass(5min);
  seats[0].is_paused = false;
  pass(30s);
  EXPECT_FALSE(can_close());
  add();
  pass(10s);
  EXPECT_FALSE(can_close());
}

TEST_F(AMissedCall, DoesNotKeepAChairFromClosingWhatItHasAskedSince) {
  gather(3);
  end_call();
  begin_call({0});
  order({.verb = Verb::ask, .text = "Move the depot?"});
  EXPECT_TRUE(can_close());
}

TEST_F(AMissedCall, IsNoLongerFearedOnceACallHasBeenHeldWithoutTheRest) {
  gather(3);
  end_call();
  begin_call({0});
  add();
  add();
  pass(6s);
  end_call();
  begin_call({0, 3});
  expect(seats[3], whole);
}

TEST_F(AMissedCall, NorByTheLastToStayWhenANewcomerComes) {
  gather(3);
  for (const size_t number : {2, 1}) leave(seats[number]);
  pass(1min);
  add();
  pass(3s);
  expect(seats[3], whole);
}

TEST_F(AMissedCall, IsFearedByAnOrganiserWithAnEmptyFolder) {
  gather(3);
  leave(seats[0]);
  end_call();
  seats[0].folder = {};
  begin_call({0});
  expect(seats[0], but_for_silent);
  add();
  pass(40s);
  expect(seats[0], but_for_silent);
  begin_call({1, 2}, 0s);
  expect(seats[0], whole);
}

TEST_F(AMissedCall, WhoClosesNoVoteThatItHasFromOneStaleMember) {
  begin_vote();
  leave(seats[0]);
  end_call();
  seats[0].folder = {};
  begin_call({0, 1}, 1min);
  EXPECT_FALSE(can_close());
}

TEST_F(AMissedCall, OrWithACopyFromBeforeAnybodyCame) {
  gather(1);
  leave(seats[0]);
  Folder copy = seats[0].folder;
  ++copy.home;
  begin_call({0});
  expect(seats[0], whole);
  gather(3);
  leave(seats[0]);
  end_call();
  seats[0].folder = copy;
  for (int round = 0; round < 2; ++round, end_call()) {
    begin_call({0});
    expect(seats[0], but_for_silent);
  }
  begin_call({0, 1});
  expect(seats[0], whole);
}

TEST_F(AMissedCall, UntilItHasHeldACallFromThatCopy) {
  gather(1);
  leave(seats[0]);
  ++seats[0].folder.home;
  begin_call({0});
  seat_guest(seats[0]);
  pass(5s);
  end_call();
  begin_call({0});
  expect(seats[0], whole);
}

TEST_F(AMissedCall, IsFearedByAChairWhoseHistoryWasLeftOutOfABackup) {
  begin_vote();
  end_call();
  seats[0].folder.history.clear();
  for (int round = 0; round < 2; ++round, end_call()) {
    begin_call({0});
    expect(seats[0], but_for_silent);
    EXPECT_FALSE(can_close());
  }
}

TEST_F(AMissedCall, IsFearedByTwoWhoHaveBothBeenAwayForADay) {
  gather(4);
  end_call();
  begin_call({2, 3});
  const EntryId words = say(seats[2]).value();
  end_call();
  begin_call({0, 1});
  add();
  for (int round = 0; round < 2; ++round, end_call(), begin_call({0, 1, 4}, 1min)) {
    pass(6s);
    for (const size_t number : {0, 1, 4}) expect(seats[number], but_for_silent);
  }
  begin_call({2}, 0s);
  expect(seats[0], whole);
  EXPECT_TRUE(holds(seats[0].run->meeting, words));
}

TEST_F(AMissedCall, AndByTwoCopiesUntilAllAreHere) {
  gather(3);
  end_call();
  std::array copies{seats[0].folder, seats[1].folder, seats[2].folder};
  for (Folder& copy : copies) ++copy.home;
  begin_call({0, 1, 2}, 1min);
  ASSERT_TRUE(say(seats[2]));
  end_call();
  for (const size_t number : {0, 1, 2}) seats[number].folder = copies[number];
  begin_call({0, 1});
  expect(seats[0], but_for_silent);
  begin_call({2}, 0s);
  expect(seats[0], whole);
}

TEST_F(AMissedCall, ButNotAfterAWeekendOnceMostHaveBeenBack) {
  gather(5);
  end_call();
  begin_call({0, 1, 2}, 72h);
  expect(seats[1], whole);
  leave(seats[2]);
  leave(seats[1]);
  add();
  pass(6s);
  expect(seats[5], whole);
}

TEST_F(AMissedCall, IsNotRuledOutByARelayThatHasRunEverSince) {
  begin_vote();
  Seat& relay = add(true);
  pass(6s);
  for (const size_t number : {3, 2, 1, 0}) leave(seats[number]);
  relay.side = 1;
  begin_call({1, 2, 3}, 0s);
  vote({1, 2, 3}, "No");
  for (const size_t number : {3, 2, 1}) leave(seats[number]);
  relay.side = 0;
  begin_call({0}, 0s);
  EXPECT_EQ(ask(seats[0], Matter::votes).kind, but_for_silent);
  EXPECT_FALSE(can_close());
}

TEST_F(AMissedCall, NorByAMemberWhoHasRunOnAlone) {
  begin_vote();
  for (const size_t number : {3, 2, 0}) leave(seats[number]);
  vote_unseen({2, 3});
  begin_call({0}, 0s);
  for (const size_t number : {0, 1}) EXPECT_EQ(ask(seats[number], Matter::votes).kind, but_for_silent);
  EXPECT_FALSE(can_close());
  begin_call({2}, 0s);
  EXPECT_TRUE(can_close());
  EXPECT_THAT(seats[0]->view(now).votes.at(0).counts, testing::ElementsAre(1, 2, 0));
}

TEST_F(AMissedCall, NorByAChairWhoHas) {
  begin_vote();
  for (const size_t number : {3, 2, 1}) leave(seats[number]);
  vote_unseen({2, 3});
  begin_call({1}, 0s);
  EXPECT_EQ(ask(seats[0], Matter::votes).kind, but_for_silent);
  leave(seats[1]);
  pass(6s);
  EXPECT_EQ(ask(seats[0], Matter::votes).kind, but_for_silent);
}

TEST_F(AMissedCall, NorByTwoWhoWereCutOffFromEachOtherToo) {
  begin_vote();
  for (const size_t number : {3, 2}) leave(seats[number]);
  vote_unseen({2, 3});
  pass(30s);
  for (const size_t number : {0, 1}) EXPECT_EQ(ask(seats[number], Matter::votes).kind, but_for_silent);
}

TEST_F(AMissedCall, NorByTwoWhoHaveSlept) {
  gather(7);
  order({.verb = Verb::ask, .text = "Move the depot?"});
  for (const size_t number : {6, 5, 4, 3, 0}) leave(seats[number]);
  for (const size_t number : {1, 2}) seats[number].is_paused = true;
  vote_unseen({3, 4, 5, 6});
  for (const size_t number : {1, 2}) seats[number].is_paused = false;
  pass(10s);
  begin_call({0}, 0s);
  EXPECT_EQ(ask(seats[0], Matter::votes).kind, but_for_silent);
  EXPECT_FALSE(can_close());
}

TEST_F(AMissedCall, NorByARegularWhoNeverSawTheQuestion) {
  gather(6);
  end_call();
  begin_call({0, 2});
  order({.verb = Verb::ask, .text = "Move the depot?"});
  vote({0}, "Yes");
  leave(seats[2]);
  vote_unseen({2, 3, 4, 5});
  for (const bool is_relay : {true, false}) {
    SCOPED_TRACE(is_relay);
    if (seats[1].run) leave(seats[1]);
    seats[1].is_relay = is_relay;
    begin_call({1}, 0s);
    for (const size_t number : {0, 1}) EXPECT_EQ(ask(seats[number], Matter::votes).kind, but_for_silent);
  }
  EXPECT_EQ(close().value().out_of_reach.nodes, 4U);
  leave(seats[0]);
  begin_call({0}, 0s);
  EXPECT_FALSE(can_close());
  begin_call({4, 5}, 0s);
  EXPECT_EQ(close().value().out_of_reach.nodes, 0U);
  EXPECT_THAT(seats[0]->view(now).votes.at(0).counts, testing::ElementsAre(1, 4, 0));
}

TEST_F(AMissedCall, NorByOneWhoIsStillInTheLobby) {
  gather(6);
  for (const bool has_crashed : {false, true}) {
    SCOPED_TRACE(has_crashed);
    if (has_crashed) seats[1].run.reset();
    end_call();
    begin_call({2, 3, 4, 5});
    end_call();
    seats[1].is_relay = true;
    begin_call({0, 1});
    expect(seats[0], but_for_silent);
    seats[1]->set_joined(now, true);
    begin_call({2, 3, 4, 5}, 0s);
  }
}

TEST_F(AMissedCall, NorByOneWhoPressedLeaveAndHasRunOnAlone) {
  gather(6);
  for (const size_t number : {5, 4, 3, 2, 0}) leave(seats[number]);
  seats[1]->set_joined(now, false);
  const Duration usual = std::exchange(step, 1s);
  pass(32h);
  step = usual;
  begin_call({0}, 0s);
  expect(seats[0], but_for_silent);
}

TEST_F(AMissedCall, HoweverShortKeepsTwoFromClosingAVoteInWhichOthersMayHaveVoted) {
  begin_vote();
  end_call();
  begin_call({2, 3}, 1min);
  vote({2, 3}, "No");
  end_call();
  begin_call({0, 1}, 1min);
  const Verdict verdict = ask(seats[1], Matter::votes);
  EXPECT_EQ(verdict.kind, but_for_silent);
  EXPECT_THAT(verdict.why, testing::AllOf(testing::HasSubstr("N2"), testing::HasSubstr("N3")));
  EXPECT_FALSE(can_close());
  begin_call({2}, 0s);
  EXPECT_TRUE(can_close());
  EXPECT_THAT(seats[0]->view(now).votes.at(0).counts, testing::ElementsAre(1, 2, 0));
}

TEST_F(AMissedCall, OrInWhichOthersMayHaveChangedTheirVotes) {
  gather(4);
  order({.verb = Verb::ask, .text = "Move the depot?"});
  vote({0, 2, 3}, "Yes");
  end_call();
  begin_call({2, 3}, 1min);
  vote({2, 3}, "No");
  end_call();
  begin_call({0, 1}, 1min);
  EXPECT_FALSE(can_close());
  begin_call({2}, 0s);
  EXPECT_TRUE(can_close());
  EXPECT_THAT(seats[0]->view(now).votes.at(0).counts, testing::ElementsAre(1, 2, 0));
}

TEST_F(AMissedCall, IsNotFearedForAVoteThatTwoHaveAlwaysWatched) {
  gather(6);
  order({.verb = Verb::ask, .text = "Move the depot?"});
  for (const size_t number : {5, 4, 3, 2}) leave(seats[number]);
  pass(1min);
  add();
  pass(6s);
  leave(seats[1]);
  expect(seats[0], whole);
  EXPECT_EQ(close().value().out_of_reach.nodes, 0U);
}

TEST_F(AMissedCall, DISABLED_NorByALatecomerToThatVote) {
  gather(6);
  order({.verb = Verb::ask, .text = "Move the depot?"});
  for (const size_t number : {5, 4, 3, 2}) leave(seats[number]);
  pass(1min);
  add();
  pass(6s);
  expect(seats[6], whole);
}

TEST_F(AMissedCall, NorByAChairWhoRestartsInASmallCallThatOneHasLeft) {
  gather(8);
  end_call();
  begin_call({0, 1, 2});
  order({.verb = Verb::ask, .text = "Move the depot?"});
  for (const size_t number : {2, 0}) leave(seats[number]);
  begin_call({0}, 0s);
  for (const size_t number : {0, 1}) expect(seats[number], whole);
  EXPECT_EQ(close().value().out_of_reach.nodes, 0U);
}

TEST_F(AMissedCall, NorByOneWhoHasPressedLeaveAfterAllTheOthers) {
  begin_vote();
  for (const size_t number : {3, 2, 1}) leave(seats[number]);
  seats[0]->set_joined(now, false);
  pass(1min);
  expect(seats[0], whole);
}

TEST_F(AMissedCall, NorByAChairWhoClosesOnceAllHaveGone) {
  begin_vote();
  for (const size_t number : {3, 2, 1}) leave(seats[number]);
  pass(1min);
  expect(seats[0], whole);
  EXPECT_EQ(close().value().out_of_reach.nodes, 0U);
}

TEST_F(AMissedCall, NorForOneThatWasAskedBeforeAnybodyCame) {
  gather(5);
  end_call();
  begin_call({0});
  order({.verb = Verb::ask, .text = "Move the depot?"});
  begin_call({1}, 0s);
  for (const size_t number : {0, 1}) expect(seats[number], whole);
}

TEST_F(AMissedCall, NorForOneThatFewHaveBeenAskedToday) {
  gather(5);
  end_call();
  begin_call({0, 1});
  order({.verb = Verb::ask, .text = "Move the depot?"});
  add();
  pass(6s);
  expect(seats[5], whole);
}

TEST_F(AMissedCall, NorForTodaysVoteBecauseAnEarlierOneWasLeftOpen) {
  begin_vote();
  end_call();
  begin_call({0, 1});
  order({.verb = Verb::ask, .text = "Lunch at noon?"});
  EXPECT_EQ(close("Lunch at noon?").value().out_of_reach.nodes, 0U);
  leave(seats[0]);
  begin_call({0}, 0s);
  EXPECT_TRUE(close("Lunch at noon?"));
  EXPECT_FALSE(close("Move the depot?"));
  EXPECT_THAT(ask(seats[0], Matter::votes).why, testing::HasSubstr("'Move the depot?'"));
}

// Nobody is cut off, and nobody meets elsewhere.
struct AnEarlyLeaver : Calls {
  void ask_and_leave(std::initializer_list<size_t> numbers) {
    order({.verb = Verb::ask, .text = "Move the depot?"});
    vote(numbers, "Yes");
    for (const size_t number : numbers) leave(seats[number]);
    pass(10s);
  }
  void add_first_timers(int count) {
    for (int each = 0; each < count; ++each) add();
    pass(6s);
  }
  void expect_no_doubt() {
    for (const Seat& seat : seats) {
      if (seat.run) expect(seat, whole);
    }
    const Result<Action> action = close();
    ASSERT_TRUE(action);
    EXPECT_EQ(action->out_of_reach.nodes, 0U);
  }
};

TEST_F(AnEarlyLeaver, RaisesNoDoubtInAFirstCall) {
  gather(2);
  ask_and_leave({1});
  add_first_timers(1);
  expect_no_doubt();
  add_first_timers(4);
  expect_no_doubt();
}

TEST_F(AnEarlyLeaver, NorDoThreeWhoseSeatsFirstTimersTake) {
  gather(5);
  ask_and_leave({2, 3, 4});
  add_first_timers(4);
  expect_no_doubt();
  leave(seats[0]);
  begin_call({0}, 0s);
  expect_no_doubt();
}

TEST_F(AnEarlyLeaver, NorAtOneWhoHasStayedAndHasAFastClock) {
  gather(1);
  add()->set_date(now, today() + kHour);
  pass(1min);
  gather(5);
  ask_and_leave({2, 3, 4});
  expect_no_doubt();
}

TEST_F(AnEarlyLeaver, NorOnALaterDayOnceMostHaveCome) {
  gather(5);
  end_call();
  begin_call({0, 1});
  ask_and_leave({1});
  begin_call({2, 3}, 0s);
  expect_no_doubt();
}

TEST_F(AnEarlyLeaver, NorInASmallCallInWhichTwoHaveStayed) {
  gather(9);
  end_call();
  begin_call({0, 1, 2});
  ask_and_leave({1});
  begin_call({3}, 0s);
  expect_no_doubt();
}

TEST_F(AnEarlyLeaver, OrTheChairAndARelay) {
  gather(9);
  end_call();
  begin_call({0, 1});
  add(true);
  pass(6s);
  ask_and_leave({1});
  begin_call({2}, 0s);
  expect_no_doubt();
}

// The organiser and a deputy each start a node one evening, and find nobody.
struct TwoLoneStarts : Calls {
  void SetUp() override {
    gather(6);
    order({Verb::appoint, seats[1].id().to_string()});
  }
  void start_alone(bool crashes = false) {
    now += 8h - static_cast<int64_t>(today() % kHour) * 1ms;
    for (const size_t number : {0, 1}) {
      begin_call({number}, 20min);
      crashes ? seats[number].run.reset() : leave(seats[number]);
    }
  }
};

TEST_F(TwoLoneStarts, AreNoCallThatShortensABreak) {
  end_call();
  begin_call({2, 3, 4, 5});
  end_call();
  start_alone();
  begin_call({0, 1}, 15h);
  expect(seats[0], but_for_silent);
}

TEST_F(TwoLoneStarts, NorOneThatLeavesOutThoseWhoHadStayed) {
  for (const size_t number : {0, 1}) leave(seats[number]);
  end_call();
  start_alone(true);
  begin_call({0, 1}, 15h);
  expect(seats[0], but_for_silent);
}

TEST_F(TwoLoneStarts, NorAreTwoWhoEachWakeAlone) {
  for (const size_t number : {0, 1}) seats[number].is_paused = true;
  pass(1min);
  for (const size_t number : {5, 4, 3, 2}) leave(seats[number]);
  now += 9h - static_cast<int64_t>(today() % kHour) * 1ms;
  for (const size_t number : {0, 1}) {
    seats[number].is_paused = false;
    pass(12s);
    leave(seats[number]);
  }
  begin_call({0, 1}, 15h);
  expect(seats[0], but_for_silent);
}

TEST_F(TwoLoneStarts, ButTwoWhoHaveMetAreOneThoughBothThenCrashed) {
  for (const size_t number : {0, 1}) leave(seats[number]);
  end_call();
  begin_call({0, 1});
  for (const size_t number : {0, 1}) seats[number].run.reset();
  begin_call({0, 1});
  expect(seats[0], whole);
}

// Five meet on each working day. Their relay has been started on this Friday.
struct AWeekend : Calls {
  void SetUp() override {
    gather(5);
    for (const int days : {3, 1, 1, 1, 1}) {
      end_call();
      begin_call({0, 1, 2, 3, 4}, days * 24h);
    }
    add(true);
    pass(6s);
  }
  void part() {
    for (const size_t number : {4, 3, 2, 1, 0}) leave(seats[number]);
  }
  void run_on(Duration time) {
    const Duration usual = std::exchange(step, 1s);
    pass(time);
    step = usual;
  }
  Seat& relay() { return seats[5]; }
};

TEST_F(AWeekend, RaisesNoDoubtBesideARelayThatHasRunThroughIt) {
  part();
  run_on(72h);
  begin_call({0}, 0s);
  expect(seats[0], whole);
}

TEST_F(AWeekend, ButDoesIfTheRelayHasSlept) {
  part();
  begin_call({0}, 72h);
  expect(seats[0], but_for_silent);
}

TEST_F(AWeekend, OrWasCutOffBeforeItBegan) {
  relay().side = 1;
  pass(1min);
  part();
  run_on(72h);
  relay().side = 0;
  begin_call({0}, 0s);
  pass(30s);
  expect(seats[0], but_for_silent);
}

TEST_F(AWeekend, OrIfItHasRoomForTheUsualCallOfAMonday) {
  part();
  relay().side = 1;
  run_on(96h);
  relay().side = 0;
  begin_call({0}, 0s);
  expect(seats[0], but_for_silent);
}

using AnEarlierCall = Calls;

TEST_F(AnEarlierCall, MayHoldBallotsOfAVoteThatHasStoodOpenSinceBeforeIt) {
  gather(4);
  order({.verb = Verb::ask, .text = "Move the depot?"});
  end_call();
  begin_call({0, 1, 2, 3});
  seats[3].side = 1;
  vote({3}, "No");
  pass(2min);
  end_call();
  begin_call({0, 1, 2});
  EXPECT_EQ(ask(seats[0], Matter::votes).kind, but_for_silent);
  const Action action = close().value();
  EXPECT_THAT(action.out_of_reach.names, testing::ElementsAre("N3"));
  order(action);
  expect(seats[0], whole);
}

TEST_F(AnEarlierCall, IsNotAwaitedAtTodaysCloseThoughItsOwnVoteIsOpen) {
  gather(4);
  order({.verb = Verb::ask, .text = "Move the depot?"});
  seats[3].run.reset();
  pass(2min);
  end_call();
  begin_call({0, 1, 2});
  order({.verb = Verb::ask, .text = "Lunch at noon?"});
  EXPECT_EQ(close("Lunch at noon?").value().out_of_reach.nodes, 0U);
  EXPECT_EQ(close("Move the depot?").value().out_of_reach.nodes, 1U);
}

TEST_F(AnEarlierCall, IsNotThatOfARelayWhichHasRunEverSince) {
  gather(3);
  Seat& relay = add(true);
  const auto next_day = [&] {
    pass(6s);
    for (const size_t number : {2, 1, 0}) leave(seats[number]);
    begin_call({0, 1, 2});
  };
  next_day();
  pass(30s);
  relay.side = 1;
  next_day();
  seat_guest(relay);
  expect(seats[1], but_for_silent);
}

TEST_F(AnEarlierCall, LeavesNobodyOutOfReachAtTodaysClose) {
  gather(4);
  seats[3].run.reset();
  pass(2min);
  end_call();
  begin_call({0, 1, 2});
  order({.verb = Verb::ask, .text = "Move the depot?"});
  EXPECT_EQ(close().value().out_of_reach.nodes, 0U);
}

using TheListOfPeople = Calls;

TEST_F(TheListOfPeople, IsNotWholeAtOneWhoStartsBeyondACut) {
  gather(4);
  end_call();
  seats[0].side = 1;
  begin_call({0, 1, 2});
  EXPECT_EQ(ask(seats[0], Matter::people).kind, but_for_silent);
  EXPECT_EQ(ask(seats[1], Matter::people).kind, whole);
  seats[0].side = 0;
  pass(1min);
  EXPECT_EQ(ask(seats[0], Matter::people).kind, whole);
}

TEST_F(TheListOfPeople, IsWholeAtTheLastToStayAndAtTwoAfterAWeekend) {
  gather(5);
  for (const size_t number : {4, 3, 2, 1}) leave(seats[number]);
  EXPECT_EQ(ask(seats[0], Matter::people).kind, whole);
  end_call();
  begin_call({0, 1}, 72h);
  EXPECT_EQ(ask(seats[0], Matter::people).kind, whole);
}

using ACopiedFolder = Calls;

TEST_F(ACopiedFolder, DoesNotSealTheRunInWhichItWasMade) {
  gather(4);
  Folder copy = seats[3].folder;
  ++copy.home;
  seats[3].side = 1;
  const EntryId last_words = say(seats[3]).value();
  pass(1s);
  seats[3].run.reset();
  seats[3].side = 0;
  const Folder original = std::exchange(seats[3].folder, copy);
  begin_call({3}, 0s);
  expect(seats[0], but_for_silent);
  leave(seats[3]);
  seats[3].folder = original;
  begin_call({3}, 0s);
  expect(seats[0], whole);
  EXPECT_TRUE(holds(seats[0].run->meeting, last_words));
}

TEST_F(ACopiedFolder, RaisesNoDoubtIfThatRunHasLeftAsItShould) {
  gather(4);
  seat_guest(seats[3]);
  pass(12s);
  Folder copy = seats[3].folder;
  ++copy.home;
  pass(1min);
  seat_guest(seats[3]);
  ASSERT_TRUE(say(seats[3]));
  pass(1s);
  leave(seats[3]);
  seats[3].folder = copy;
  begin_call({3}, 0s);
  expect(seats[0], whole);
  expect(seats[3], whole);
}

TEST_F(ACopiedFolder, DoesNotLeaveAVoteInDoubtForEver) {
  gather(3);
  end_call();
  Folder copy = seats[0].folder;
  ++copy.home;
  begin_call({0, 1, 2});
  order({.verb = Verb::ask, .text = "Move the depot?"});
  end_call();
  seats[0].folder = copy;
  for (const Verdict::Kind kind : {but_for_silent, whole}) {
    begin_call({0, 1, 2});
    expect(seats[1], kind);
    end_call();
  }
}

struct ALeaver : Calls {
  void SetUp() override {
    gather(4);
    pass(15s);
    ASSERT_TRUE(say(seats[3]));
  }
  void lock() { order({.verb = Verb::door, .door = DoorMode::locked}); }
  void leave_before_lock() {
    seats[3]->set_joined(now, false);
    pass(3s);
    lock();
    ASSERT_EQ(seats[3]->standing(now), Standing::locked_out);
  }
};

TEST_F(ALeaver, IsNotAwaitedOnceALockHasPutItsNodeOut) {
  leave_before_lock();
  expect(seats[1], whole);
  leave(seats[3]);
  pass(1min);
  expect(seats[1], whole);
}

TEST_F(ALeaver, NorIfThatNodeHadGuests) {
  seat_guest(seats[3]);
  leave_before_lock();
  expect(seats[1], whole);
}

TEST_F(ALeaver, NorIfTheLockCameFirst) {
  lock();
  seats[3]->set_joined(now, false);
  pass(3s);
  expect(seats[1], whole);
}

TEST_F(ALeaver, IsAwaitedAgainOnceItIsLetIn) {
  leave_before_lock();
  order({.verb = Verb::door, .door = DoorMode::open});
  pass(10s);
  seats[3].side = 1;
  seats[3]->set_joined(now, true);
  ASSERT_TRUE(say(seats[3]));
  pass(2min);
  expect(seats[1], but_for_silent);
}

TEST_F(ALeaver, EvenIfNobodyHasHeardFromItSince) {
  leave_before_lock();
  seats[3].side = 1;
  order({.verb = Verb::door, .door = DoorMode::open});
  pass(2min);
  expect(seats[1], but_for_silent);
}

TEST_F(ALeaver, ButNotIfItsNodeHasStoppedMeanwhile) {
  leave_before_lock();
  leave(seats[3]);
  pass(1min);
  order({.verb = Verb::door, .door = DoorMode::open});
  expect(seats[1], whole);
}

using ALostPage = Calls;

TEST_F(ALostPage, OfADismissalLeavesAnswersWholeThoughANewcomerRefusesSomeOrders) {
  gather(3);
  order({Verb::appoint, seats[1].id().to_string()});
  const Key key = seats[0]->log().key();
  Draft draft = draft_of(seats[1]->log(), Certificate{stranger(1), "Guest", today() + kDay});
  draft.basis->term = seats[1]->log().orders().chairs().term_of(seats[1].id())->id;
  const Entry admission = Entry::sign(Identity{seats[1].seed()}, key, today(), draft.body, draft.basis);
  const RollPage other_page{2, 1 - RollPage::page_of(admission.fingerprint(), 2), {}, true};
  const Dismissal half{.who = seats[1].id(), .number = 1, .roll = other_page, .latest_named = kToday + kDay};
  for (const Entry& entry : {admission, Entry::sign(kOrganiser, key, kToday + kDay, half)}) {
    seats[2]->take_orders(now, {entry}, [] { return true; });
    pass(3s);
  }
  leave(seats[0]);
  Seat& newcomer = add();
  pass(20s);
  ASSERT_NE(newcomer->log().hash(Section::orders), seats[2]->log().hash(Section::orders));
  expect(seats[2], whole);
  expect(newcomer, whole);
}

// Each is a known issue.
using OpenVerdicts = Calls;

TEST_F(OpenVerdicts, DISABLED_TwoWhoHaveMissedASecondCallOfTheDayAreNotWhole) {
  gather(4);
  end_call();
  begin_call({2, 3}, 1min);
  ASSERT_TRUE(say(seats[2]));
  end_call();
  begin_call({0, 1});
  expect(seats[0], but_for_silent);
}

TEST_F(OpenVerdicts, DISABLED_TheLastToStayIsNotWholeAfterOthersHaveVotedBeyondACut) {
  gather(4);
  order({.verb = Verb::ask, .text = "Move the depot?"});
  for (const size_t number : {3, 2, 1}) leave(seats[number]);
  seats[0].side = 1;
  begin_call({2, 3}, 0s);
  vote({2, 3}, "No");
  EXPECT_EQ(ask(seats[0], Matter::votes).kind, but_for_silent);
}

TEST_F(OpenVerdicts, DISABLED_TwoWhoSleptAreNotWholeAfterOneWhoLeftHasVotedWithTheAbsent) {
  gather(6);
  end_call();
  begin_call({0, 1, 2});
  order({.verb = Verb::ask, .text = "Move the depot?"});
  leave(seats[2]);
  for (const size_t number : {0, 1}) seats[number].is_paused = true;
  begin_call({2, 3, 4, 5}, 0s);
  vote({2, 3, 4, 5}, "No");
  for (const size_t number : {2, 3, 4, 5}) leave(seats[number]);
  for (const size_t number : {0, 1}) seats[number].is_paused = false;
  pass(30s);
  EXPECT_EQ(ask(seats[0], Matter::votes).kind, but_for_silent);
}

TEST_F(OpenVerdicts, DISABLED_TwoOfFiveAreWholeAfterAWeekendInWhichNobodyMet) {
  gather(5);
  end_call();
  begin_call({0, 1}, 72h);
  expect(seats[0], whole);
}

TEST_F(OpenVerdicts, DISABLED_AVoteIsWholeInASmallCallThoughItsChairWasLeftAlone) {
  gather(6);
  end_call();
  begin_call({0, 1});
  order({.verb = Verb::ask, .text = "Move the depot?"});
  leave(seats[1]);
  pass(10s);
  begin_call({2}, 0s);
  expect(seats[0], whole);
}

TEST_F(OpenVerdicts, DISABLED_AVoteIsWholeAmongFirstTimersThoughItsChairWasLongAlone) {
  gather(2);
  order({.verb = Verb::ask, .text = "Move the depot?"});
  leave(seats[1]);
  pass(10min);
  for (int each = 0; each < 5; ++each) add();
  pass(6s);
  expect(seats[0], whole);
}

TEST_F(OpenVerdicts, DISABLED_TheLastToLeaveIsNotAwaitedOnTheNextDay) {
  gather(4);
  for (Seat& seat : seats) leave(seat);
  begin_call({0, 1, 2});
  expect(seats[0], whole);
}

TEST_F(OpenVerdicts, DISABLED_NoChatIsWholeWithoutWhatASilentNodeTook) {
  gather(4);
  seats[3].side = 1;
  const EntryId last_words = say(seats[3]).value();
  pass(2min);
  end_call();
  begin_call({0, 1, 2});
  EXPECT_TRUE(!ask(seats[0], Matter::chat).is_whole() || holds(seats[0].run->meeting, last_words));
}

TEST_F(OpenVerdicts, DISABLED_ASnapshotOfADiskSealsNoRun) {
  gather(4);
  const Folder snapshot = seats[3].folder;
  seats[3].side = 1;
  ASSERT_TRUE(say(seats[3]));
  pass(1s);
  seats[3].run.reset();
  seats[3].side = 0;
  seats[3].folder = snapshot;
  begin_call({3}, 0s);
  expect(seats[0], but_for_silent);
}

}  // namespace
}  // namespace tidemesh::meeting
