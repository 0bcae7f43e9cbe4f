#include "meeting/series.h"

// When an answer is called whole, and when it is not.
namespace tidemesh::meeting {
namespace {

using enum Verdict::Kind;
using testing::UnorderedElementsAre;

struct AnAnswer : Series {
  void SetUp() override { gather_regulars(5); }

  std::vector<std::string> silent_at(size_t number) {
    std::vector<std::string> names;
    for (const Silent& each : expect(number, but_for_silent).silent) names.push_back(each.name);
    return names;
  }
  void talk() {
    for (size_t number = 0; number < 32; ++number, pass(200ms))
      ASSERT_TRUE(say(seats[number % 4], std::string(200, 'x')));
  }
  static void spoil_sector(Seat& seat) { std::fill_n(seat.folder.history.end() - 8192, 4096, 0); }
};

TEST_F(AnAnswer, IsWholeAtOnceInACallWithNoFault) {
  gather(8);
  talk();
  for (const Seat& seat : seats) expect_whole_now(seat.number, 500ms);
}

TEST_F(AnAnswer, IsWholeAsTheOthersLeaveDownToTheLast) {
  for (const size_t number : {4, 3, 2, 1}) {
    ASSERT_TRUE(say(seats[number]));
    leave(seats[number]);
    expect(0, whole, 4s);
  }
  pass(60s);
  expect(0, whole, 0s);
}

TEST_F(AnAnswer, IsWholeAsTheOthersCloseTheirLidsDownToTheLast) {
  for (const size_t number : {4, 3, 2, 1}) {
    seats[number].is_paused = true;
    pass(4s);
  }
  expect(0, whole, 4s);
  EXPECT_EQ(ask(seats[0], Matter::people).kind, whole);
}

TEST_F(AnAnswer, NamesTheEndOfTheCallToAChairWhoIsLastOutAndFirstIn) {
  const Date ending = today();
  end_call();
  const Date ended = today();
  for (int day = 0; day < 3; ++day, end_call()) {
    begin_call({0});
    EXPECT_THAT(expect(0, whole, 0s).as_of.value_or(0),
                testing::AllOf(testing::Ge(ending), testing::Le(ended)));
  }
}

TEST_F(AnAnswer, NamesOnlyTheEndOfTheirOwnCallToTwoWhoHaveMissedASecond) {
  end_call();
  const Date ended = today();
  begin_call({2, 3, 4}, 1min);
  ASSERT_TRUE(say(seats[2]));
  end_call();
  begin_call({0, 1});
  EXPECT_LE(expect(0, whole).as_of.value_or(kLatestDate), ended);
}

TEST_F(AnAnswer, IsWholeOnTheNextDayWithoutTheLastToLeave) {
  for (Seat& seat : seats) leave(seat);
  begin_call({0, 1, 2});
  expect_whole_now(2, 500ms);
}

TEST_F(AnAnswer, IsWholeAfterAllHaveLeftAtOnce) {
  for (Seat& seat : seats) begin_to_leave(seat);
  pass(20s);
  begin_call({1});
  expect(1, whole, 500ms);
}

TEST_F(AnAnswer, IsWholeWhilePeopleKeepComing) {
  const Instant asked_at = now + 1s;
  std::optional<Verdict> verdict;
  for (; !verdict; pass(100ms)) {
    add();
    if (now >= asked_at) verdict = seats[1]->verdict(Matter::chat, asked_at, now);
  }
  EXPECT_EQ(verdict->kind, whole) << verdict->why;
}

TEST_F(AnAnswer, IsWholeFromTheFirstMomentAfterALidHasClosed) {
  seats[3].is_paused = true;
  for (const size_t number : {0, 4}) expect_whole_now(number, 500ms);
}

TEST_F(AnAnswer, IsWholeSoonAfterTheLeaderHasCrashed) {
  seats[0].run.reset();
  expect_whole_now(4, 5s);
}

TEST_F(AnAnswer, NamesTheKeepersBeyondACutFromItsFirstMoment) {
  cut_off({3, 4});
  EXPECT_THAT(silent_at(3), UnorderedElementsAre("N0", "N1", "N2"));
  pass(5min);
  EXPECT_THAT(silent_at(3), UnorderedElementsAre("N0", "N1", "N2"));
  EXPECT_EQ(ask(seats[3], Matter::people).kind, but_for_silent);
  end_call();
  begin_call({3, 4});
  EXPECT_THAT(silent_at(3), UnorderedElementsAre("N0", "N1", "N2"));
}

TEST_F(AnAnswer, HasTheLastWordsOfACrashedNodeOnceThatIsBack) {
  cut_off({3});
  const EntryId last_words = say(seats[3]).value();
  pass(1s);
  seats[3].run.reset();
  seats[3].side = 0;
  begin_call({3}, 0s);
  expect_whole_now(0);
  EXPECT_TRUE(holds(seats[0].run->meeting, last_words));
}

TEST_F(AnAnswer, IsNotWholeAtOneWhoLeftEarlyAndIsBackAlone) {
  leave(seats[0]);
  end_call();
  for (int day = 0; day < 3; ++day, end_call()) {
    begin_call({0});
    EXPECT_THAT(silent_at(0), UnorderedElementsAre("N1", "N2", "N3", "N4"));
  }
}

TEST_F(AnAnswer, IsNotWholeAtALoneCopyOfAFolder) {
  end_call();
  ++seats[0].folder.home;
  begin_call({0});
  expect(0, but_for_silent);
}

TEST_F(AnAnswer, StaysPartialHoweverLongABacklogTakes) {
  for (uint64_t number = 0; number < 600; ++number) {
    const Post post{RunTag{static_cast<uint32_t>(number + 1)}, 0, 0, "", std::string(700, 'x')};
    ASSERT_TRUE(give(seats[0].run->meeting,
                     Entry::sign(Identity{seats[0].seed()}, seats[0]->log().key(), today(), post)));
  }
  while (seats[0]->history().holdings().has_unlisted()) pass(1s);
  for (Seat& seat : seats) seat.run->mesh.set_strength(now, Rate::from_kbps(400), true);
  const Seat& newcomer = add();
  const Instant came_at = now;
  while (!ask(newcomer, Matter::chat).is_whole()) ASSERT_LT(now, came_at + 30min);
  EXPECT_GT(now, came_at + 3 * Verdict::kLongestWait);
  EXPECT_EQ(messages_at(newcomer.run->meeting), 600U);
}

TEST_F(AnAnswer, IsPartialFromADamagedFolderUntilAMemberWhoWasThereHasRefilledIt) {
  talk();
  end_call();
  spoil_sector(seats[0]);
  begin_call({0});
  expect(0, partial, 0s);

  // A newcomer has only what it was given, and a restart does not make it a witness.
  const PeerId newcomer = add().id();
  pass(6s);
  order({Action::Verb::admit, newcomer.to_string()});
  for (int round = 0; round < 2; ++round, end_call(), begin_call({0, 5})) {
    pass(40s);
    expect(0, partial);
    for (const Matter matter : {Matter::chat, Matter::attendance, Matter::votes, Matter::transcript})
      EXPECT_FALSE(ask(seats[5], matter).is_whole());
  }

  begin_call({1, 2}, 0s);
  for (const size_t number : {0, 5}) {
    expect_whole_now(number);
    EXPECT_EQ(messages_at(seats[number].run->meeting), 32U);
  }
}

TEST_F(AnAnswer, IsPartialFromADamagedLogButNotFromATornOne) {
  talk();
  end_call();
  Bytes& log = seats[0].folder.log;
  log.resize(log.size() - 5);
  begin_call({0});
  expect(0, whole);
  end_call();
  std::fill_n(log.begin() + std::ssize(log) / 2, 200, 0);
  begin_call({0});
  expect(0, partial);
}

TEST_F(AnAnswer, WaitsForWhatTheDiskTurnsOutToHaveLost) {
  talk();
  leave(seats[0]);
  start(seats[0]);
  const Instant asked_at = now;
  ASSERT_TRUE(ask(seats[0], Matter::chat).is_whole());
  spoil_sector(seats[0]);
  for (const Transcript::Place& place : seats[0]->history().transcript().order())
    seats[0]->archive().prefetch(place.id);
  pass(step);
  ASSERT_LT(messages_at(seats[0].run->meeting), 32U);
  std::optional<Verdict> verdict;
  while (!(verdict = seats[0]->verdict(Matter::chat, asked_at, now))) pass(step);
  EXPECT_EQ(verdict->kind, whole) << verdict->why;
  EXPECT_EQ(messages_at(seats[0].run->meeting), 32U);
}

TEST_F(AnAnswer, IsWholeOnceALockHasPutOutTheNodeOfAKeeperWhoHadPressedLeave) {
  seats[3]->set_joined(now, false);
  pass(3s);
  order({.verb = Action::Verb::door, .door = DoorMode::locked});
  ASSERT_EQ(seats[3]->standing(now), Standing::locked_out);
  expect_whole_now(1);
}

TEST_F(AnAnswer, IsWholeThoughANewcomerRefusesOrdersForALostPageOfADismissal) {
  order({Action::Verb::appoint, seats[1].id().to_string()});
  const Key key = seats[0]->log().key();
  Draft draft = draft_of(seats[1]->log(), Certificate{stranger(1), "Guest", today() + kDay});
  draft.basis->term = seats[1]->log().orders().chairs().term_of(seats[1].id())->id;
  const Entry admission = Entry::sign(Identity{seats[1].seed()}, key, today(), draft.body, draft.basis);
  const RollPage other_page{2, 1 - RollPage::page_of(admission.fingerprint(), 2), {}, true};
  const Date later = today() + kDay;
  const Dismissal half{.who = seats[1].id(), .number = 1, .roll = other_page, .latest_named = later};
  for (const Entry& entry : {admission, Entry::sign(kOrganiser, key, later, half)}) {
    seats[2]->take_orders(now, {entry}, [] { return true; });
    pass(3s);
  }
  leave(seats[0]);
  const Seat& newcomer = add();
  pass(20s);
  ASSERT_NE(newcomer->log().hash(Section::orders), seats[2]->log().hash(Section::orders));
  expect_whole_now(2);
  expect_whole_now(newcomer.number);
}

}  // namespace
}  // namespace tidemesh::meeting
