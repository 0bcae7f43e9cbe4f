#include "meeting/series.h"

// Who the keepers are, and what they let a node call saved or closed.
namespace tidemesh::meeting {
namespace {

using enum Verdict::Kind;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsSupersetOf;
using testing::SizeIs;
using Verb = Action::Verb;

const Action kQuestion{.verb = Verb::ask, .text = "Move the depot?"};

using TheKeepers = Series;

TEST_F(TheKeepers, AreFiveWithTheChairsAndRelaysAmongThem) {
  gather(8);
  add(true);
  order({Verb::appoint, seats[7].id().to_string()});
  EXPECT_THAT(keepers_at(6), SizeIs(5));
  EXPECT_THAT(keepers_at(6), IsSupersetOf({"N0", "N7", "N8"}));
}

TEST_F(TheKeepers, GoOnSavingAsOneAfterAnotherCrashes) {
  gather(9);
  for (const size_t number : {0, 1, 2, 3}) {
    seats[number].run.reset();
    pass(8s);
  }
  const EntryId message = say(seats[8]).value();
  pass(1s);
  EXPECT_EQ(seats[8]->state_of(message), ChatState::sent);
}

TEST_F(TheKeepers, OfAFirstCallAreNotNeededInOneWithOtherPeople) {
  gather(5);
  end_call();
  begin_call({0});
  add();
  pass(3s);
  EXPECT_FALSE(expect(5, whole).as_of);
}

TEST_F(TheKeepers, CanDoWithoutTheChairOnceThereAreRegulars) {
  gather_regulars(5);
  end_call();
  begin_call({1, 2, 3}, 72h);
  EXPECT_FALSE(expect(3, whole, 500ms).as_of);
}

TEST_F(TheKeepers, DropOneWhoIsRemoved) {
  gather_regulars(3);
  order({Verb::remove, seats[2].id().to_string()});
  EXPECT_THAT(keepers_at(0), ElementsAre("N0", "N1"));
}

TEST_F(TheKeepers, DoNotCountAnEmptyOrCopiedFolderUntilItHasCaughtUp) {
  for (const bool is_empty : {true, false}) {
    seats.empty() ? gather_regulars(3) : begin_call({0, 1, 2});
    Folder old = is_empty ? Folder{} : seats[1].folder;
    old.home = seats[1].folder.home + 1;
    leave(seats[0]);
    const EntryId message = say(seats[1]).value();
    pass(1s);
    ASSERT_TRUE(seats[1]->history().holdings().is_saved(message));
    end_call();
    seats[1].folder = old;
    begin_call({0, 1});
    expect(0, but_for_silent);
    expect(1, but_for_silent);
    begin_call({2}, 0s);
    expect(0, whole);
    EXPECT_TRUE(holds(seats[0].run->meeting, message));
    leave(seats[2]);
    EXPECT_FALSE(expect(1, whole).as_of) << "it is a keeper again";
    end_call();
  }
}

using Saving = Series;

TEST_F(Saving, TakesUnderASecondInACallOfTwo) {
  gather(2);
  for (const Seat& seat : seats) {
    const EntryId message = seat->act(now, {.text = "Hello"}).value();
    pass(1s);
    EXPECT_EQ(seat->state_of(message), ChatState::delivered);
  }
}

TEST_F(Saving, NeedsAMajorityThoughThreeOthersHaveTheMessage) {
  gather(9);
  cut_off({5, 6, 7, 8});
  const EntryId beyond = say(seats[8]).value();
  const EntryId near = say(seats[0]).value();
  pass(1min);
  EXPECT_EQ(seats[0]->state_of(near), ChatState::sent);
  EXPECT_EQ(seats[8]->state_of(beyond), ChatState::sending);
  EXPECT_THAT(seats[8]->view(now).quorum.who_must_come(), HasSubstr(" of N0"));
  heal();
  EXPECT_EQ(seats[8]->state_of(beyond), ChatState::sent);
  EXPECT_EQ(seats[8]->view(now).quorum.who_must_come(), "");
}

TEST_F(Saving, WaitsForTheDisksOfAMajority) {
  gather(3);
  seats[1].is_disk_stalled = seats[2].is_disk_stalled = true;
  const EntryId message = say(seats[0]).value();
  pass(20s);
  EXPECT_FALSE(seats[0]->history().holdings().is_saved(message));
  seats[2].is_disk_stalled = false;
  pass(5s);
  EXPECT_TRUE(seats[0]->history().holdings().is_saved(message));
}

// On the third day the chair is there with one regular, and they are no majority.
struct WhatAnEarlierCallLeftPending : Series {
  void SetUp() override {
    gather_regulars(5);
    order(kQuestion);
    end_call();
    begin_call({0, 1});
    message = say(seats[1]).value();
    vote({1}, "No");
    end_call();
    begin_call({0, 1, 2, 3, 4});
    pass(10s);
  }
  EntryId message = 0;
};

TEST_F(WhatAnEarlierCallLeftPending, IsSavedOnlyOnceAMajorityMayReadIt) {
  EXPECT_EQ(seats[1]->state_of(message), ChatState::sending);
  EXPECT_FALSE(holds(seats[2].run->meeting, message));
  const EntryId later = say(seats[1]).value();
  pass(500ms);
  EXPECT_EQ(seats[1]->state_of(later), ChatState::sent);
  EXPECT_FALSE(expect(0, whole, 500ms).as_of);
  order({Verb::admit, seats[2].id().to_string()});
  EXPECT_EQ(seats[1]->state_of(message), ChatState::delivered);
  EXPECT_TRUE(seats[2]->archive().is_saved(message));
  EXPECT_FALSE(holds(seats[3].run->meeting, message));
}

TEST_F(WhatAnEarlierCallLeftPending, IsNotLeftOutOfACloseUnasked) {
  EXPECT_THAT(close_vote().error().message, testing::AllOf(HasSubstr("N2"), HasSubstr("Admit")));
  order({Verb::admit, seats[2].id().to_string()});
  ASSERT_TRUE(close_vote());
  pass(1s);
  EXPECT_THAT(vote_at(0).counts, ElementsAre(0, 1, 0));
}

TEST_F(WhatAnEarlierCallLeftPending, IsSavedByAnOrganiserWhoCarriesOn) {
  ASSERT_TRUE(seats[0]->carry_on(now));
  pass(3s);
  EXPECT_EQ(seats[1]->state_of(message), ChatState::delivered);
  EXPECT_THAT(keepers_at(0), SizeIs(5));
}

using AClose = Series;

TEST_F(AClose, IsRefusedToAChairWhoLacksWhatFourVotedThroughARelay) {
  gather_regulars(6, true);
  for (const size_t number : {5, 4, 3, 2}) leave(seats[number]);
  order(kQuestion);
  vote({0}, "Yes");
  cut_off({1, 2, 3, 4, 5});
  begin_call({2, 3, 4, 5}, 0s);
  vote({2, 3, 4, 5}, "No");
  ASSERT_EQ(vote_at(5).own->state, Vote::Own::State::counted);
  EXPECT_THAT(close_vote().error().message, HasSubstr("must come"));
  heal();
  ASSERT_TRUE(close_vote());
  pass(1s);
  EXPECT_THAT(vote_at(5).counts, ElementsAre(1, 4, 0));
}

TEST_F(AClose, LeavesOutOnlyBallotsThatWereNeverConfirmed) {
  gather(7);
  order(kQuestion);
  cut_off({5, 6});
  vote({1, 5}, "No");
  pass(20s);
  EXPECT_EQ(vote_at(5).own->state, Vote::Own::State::saving);
  ASSERT_TRUE(close_vote());
  heal();
  EXPECT_THAT(vote_at(5).counts, ElementsAre(0, 1, 0));
  EXPECT_EQ(vote_at(5).own->state, Vote::Own::State::late);
}

TEST_F(AClose, IsFinishedByAnotherChairIfItsOwnCrashesAfterTheStop) {
  gather(5);
  order({Verb::appoint, seats[4].id().to_string()});
  order(kQuestion);
  vote({1, 2}, "No");
  ASSERT_TRUE(stop_vote());
  seats[0].run.reset();
  pass(1s);
  EXPECT_FALSE(seats[3]->act(now, {.verb = Verb::vote, .text = "Yes"}));
  pass(12s);
  EXPECT_TRUE(vote_at(3).closed);
  EXPECT_THAT(vote_at(3).counts, ElementsAre(0, 2, 0));
}

TEST_F(AClose, ConfirmsNoBallotThatIsSavedAfterItsStop) {
  gather(7);
  order(kQuestion);
  cut_off({6});
  const EntryId ballot = seats[6]->act(now, {.verb = Verb::vote, .text = "No"}).value();
  ASSERT_TRUE(stop_vote());
  seats[6].side = 0;
  while (!seats[6]->history().holdings().is_saved(ballot)) pass(step);
  EXPECT_FALSE(seats[6]->history().copies(ballot));
  EXPECT_TRUE(seats[6]->history().holdings().is_too_late(ballot));
}

TEST_F(AClose, CannotBeForcedByAMemberWhoAsksTheKeepersToStop) {
  gather(3);
  order(kQuestion);
  const EntryId question = vote_at(1).id;
  for (const Instant asked_at = now; !seats[1]->ask_keepers(asked_at, now, question);) pass(step);
  vote({2}, "No");
  EXPECT_EQ(vote_at(2).own->state, Vote::Own::State::counted);
}

TEST_F(AClose, WithoutAMajorityNeedsNowAndNamesThoseWhoWereMissing) {
  gather_regulars(3);
  order(kQuestion);
  vote({1, 2}, "No");
  for (const size_t number : {2, 1}) leave(seats[number]);
  EXPECT_FALSE(close_vote());
  ASSERT_TRUE(close_vote(0, true));
  pass(1s);
  EXPECT_THAT(vote_at(0).counts, ElementsAre(0, 2, 0));
  EXPECT_THAT(vote_at(0).out_of_reach.names, testing::UnorderedElementsAre("N1", "N2"));
}

using WithNoMajority = Series;

TEST_F(WithNoMajority, MutesAndRemovalsStillHold) {
  gather(7);
  cut_off({1, 2, 3, 4});
  pass(30s);
  order({Verb::mute, seats[5].id().to_string()});
  EXPECT_FALSE(seats[6]->may_send(seats[5]->self(), Track::speech));
  order({Verb::remove, seats[5].id().to_string()});
  EXPECT_EQ(seats[6]->standing(seats[5].id()), Standing::removed);
}

TEST_F(WithNoMajority, TheOrganiserCarriesOnVisiblyAndLosesNothingThatComesBack) {
  gather_regulars(5);
  cut_off({2, 3, 4});
  const EntryId beyond = say(seats[4]).value();
  const EntryId near = say(seats[1]).value();
  pass(30s);
  EXPECT_THAT(expect(1, but_for_silent).why, HasSubstr("N4"));
  EXPECT_FALSE(seats[1]->carry_on(now));
  ASSERT_TRUE(seats[0]->carry_on(now));
  pass(3s);
  EXPECT_EQ(seats[1]->state_of(near), ChatState::delivered);
  EXPECT_THAT(expect(1, whole).why, HasSubstr("carried on without"));
  heal();
  for (const size_t number : {0, 4}) {
    EXPECT_THAT(expect(number, whole).why, HasSubstr("carried on without"));
    EXPECT_TRUE(seats[number]->history().holdings().is_saved(beyond));
    EXPECT_THAT(seats[number]->view(now).carried_on, SizeIs(1));
    EXPECT_THAT(keepers_at(number), SizeIs(5));
  }
}

TEST_F(WithNoMajority, AnOrganiserWithAnEmptyFolderFoundsNoSecondRecord) {
  gather(2);
  end_call();
  seats[0].folder = {.home = 2};
  begin_call({0});
  expect(0, but_for_silent);
  begin_call({1}, 0s);
  expect(0, but_for_silent);
  ASSERT_TRUE(seats[0]->carry_on(now));
  pass(3s);
  expect(1, whole);
}

// A snapshot of a whole disk shows nothing of being one.
TEST_F(TheKeepers, DISABLED_DoNotCountASnapshotOfADisk) {
  gather_regulars(3);
  const Folder snapshot = seats[1].folder;
  seats[0].run.reset();
  const EntryId message = say(seats[1]).value();
  pass(8s);
  end_call();
  seats[1].folder = snapshot;
  begin_call({0, 1});
  EXPECT_TRUE(!ask(seats[0], Matter::chat).is_whole() || holds(seats[0].run->meeting, message));
}

}  // namespace
}  // namespace tidemesh::meeting
