#include <fmt/format.h>

#include "meeting/assembly.h"
#include "meeting/history_rig.h"

// When an answer is called whole, and when it is not.
namespace tidemesh::meeting {
namespace {

using enum Verdict::Kind;
using testing::ElementsAre;
using testing::UnorderedElementsAre;
constexpr std::array kMatters{Matter::chat, Matter::attendance, Matter::votes, Matter::transcript};

struct AnAnswer : testing::Test, Assembly {
  void SetUp() override { gather(4); }

  std::vector<std::string> silent_at(const Seat& seat, Matter matter = Matter::votes) {
    const Verdict verdict = ask(seat, matter);
    EXPECT_EQ(verdict.kind, but_for_silent) << verdict.why;
    std::vector<std::string> names;
    for (const Silent& each : verdict.silent) names.push_back(each.name);
    return names;
  }
  void expect_all(const Seat& seat, Verdict::Kind kind, Duration within = Verdict::kLongestWait) {
    for (const Matter matter : kMatters) {
      const Instant asked_at = now;
      const Verdict verdict = ask(seat, matter);
      EXPECT_EQ(verdict.kind, kind) << seat.number << ": " << verdict.why;
      EXPECT_LE(now - asked_at, within);
    }
  }
  void end_call() {
    for (Seat& seat : seats | std::views::reverse) {
      if (seat.run) leave(seat);
    }
  }
  void begin_call(std::initializer_list<size_t> numbers) {
    now += 24h;
    for (const size_t number : numbers) start(seats[number]);
    pass(6s);
  }
  void talk() {
    for (size_t number = 0; number < 32; ++number, pass(200ms))
      ASSERT_TRUE(say(seats[number % 4], std::string(200, 'x')));
  }
  static void spoil_sector(Seat& seat) { std::fill_n(seat.folder.history.begin() + 4096, 4096, 0); }
};

TEST_F(AnAnswer, IsWholeAtOnceInACallWithNoFault) {
  talk();
  for (const Seat& seat : seats) expect_all(seat, whole, 500ms);
}

TEST_F(AnAnswer, AndAsTheOthersLeaveDownToTheLast) {
  for (const size_t number : {3, 2, 1}) {
    ASSERT_TRUE(say(seats[number]));
    leave(seats[number]);
    expect_all(seats[0], whole, 4s);
  }
  pass(60s);
  expect_all(seats[0], whole, 500ms);
  EXPECT_THAT(seats[0]->view(now).attendance_may_lack, testing::IsEmpty());
}

TEST_F(AnAnswer, AndOnTheNextDayThoughSomeStayAway) {
  end_call();
  begin_call({0, 2});
  expect_all(seats[2], whole, 500ms);
}

TEST_F(AnAnswer, AndAfterAllHaveLeftAtOnce) {
  for (Seat& seat : seats) begin_to_leave(seat);
  pass(20s);
  begin_call({1, 2});
  expect_all(seats[2], whole, 500ms);
}

TEST_F(AnAnswer, AndWhilePeopleKeepComing) {
  const Instant asked_at = now + 1s;
  std::optional<Verdict> verdict;
  for (; !verdict; pass(100ms)) {
    add();
    if (now >= asked_at) verdict = seats[1]->verdict(Matter::chat, asked_at, now);
  }
  EXPECT_EQ(verdict->kind, whole) << verdict->why;
}

TEST_F(AnAnswer, NamesThoseBeyondACutFromItsFirstMoment) {
  seats[2].side = seats[3].side = 1;
  ASSERT_TRUE(say(seats[3]));
  EXPECT_THAT(silent_at(seats[0], Matter::chat), UnorderedElementsAre("N2", "N3"));
  pass(5min);
  EXPECT_THAT(silent_at(seats[0]), UnorderedElementsAre("N2", "N3"));
  EXPECT_THAT(silent_at(add()), UnorderedElementsAre("N2", "N3"));
}

TEST_F(AnAnswer, NamesARelayThatFellSilentWithNobodyAtIt) {
  Seat& relay = add(true);
  pass(6s);
  relay.run.reset();
  pass(2min);
  EXPECT_THAT(silent_at(add(), Matter::attendance), ElementsAre("N4"));
  EXPECT_THAT(seats[0]->view(now).attendance_may_lack, ElementsAre(relay.id()));
}

TEST_F(AnAnswer, IsWholeAgainOnceACrashedNodeIsBackWithItsFolder) {
  seats[3].side = 1;
  const EntryId last_words = say(seats[3]).value();
  pass(1s);
  seats[3].run.reset();
  EXPECT_THAT(silent_at(seats[0]), ElementsAre("N3"));
  seats[3].side = 0;
  start(seats[3]);
  pass(3s);
  expect_all(seats[0], whole);
  EXPECT_TRUE(holds(seats[0].run->meeting, last_words));
}

TEST_F(AnAnswer, AlsoIfItsLastGuestWasToldOfAndNotYetSaved) {
  for (const Duration folder_is_behind : {0s, 25s}) {
    pass(12s);
    const Folder saved = seats[3].folder;
    pass(folder_is_behind);
    seat_guest(seats[3]);
    pass(1s);
    seats[3].run.reset();
    seats[3].folder = saved;
    start(seats[3]);
    pass(6s);
    expect_all(seats[0], folder_is_behind == 0s ? whole : but_for_silent);
  }
}

TEST_F(AnAnswer, ButNotIfThatFolderHasSinceLostItsLastWords) {
  seats[3].side = 1;
  const auto before = std::ssize(seats[3].folder.history);
  ASSERT_TRUE(say(seats[3]));
  pass(1s);
  seats[3].run.reset();
  std::fill(seats[3].folder.history.begin() + before, seats[3].folder.history.end(), 0);
  seats[3].side = 0;
  for (int round = 0; round < 2; ++round, leave(seats[3])) {
    start(seats[3]);
    pass(6s);
    EXPECT_THAT(silent_at(seats[0], Matter::chat), ElementsAre("N3"));
  }
}

TEST_F(AnAnswer, OrOnceAChairHasRemovedIt) {
  seats[3].run.reset();
  ASSERT_TRUE(seats[0]->act(now, {Action::Verb::remove, seats[3].id().to_string()}));
  expect_all(seats[1], whole);
}

TEST_F(AnAnswer, OrInTheNextCall) {
  seats[3].run.reset();
  pass(2min);
  end_call();
  begin_call({0, 1});
  expect_all(seats[1], whole, 500ms);
}

TEST_F(AnAnswer, ButNotTheResultOfTheCallInWhichItFellSilent) {
  ASSERT_TRUE(seats[0]->act(now, {.verb = Action::Verb::ask, .text = "Move the depot?"}));
  pass(1s);
  seats[3].side = 1;
  pass(2min);
  end_call();
  begin_call({0, 1, 2});
  EXPECT_THAT(silent_at(seats[1]), ElementsAre("N3"));

  ASSERT_TRUE(seats[0]->act(now, {.verb = Action::Verb::ask, .text = "Move it back?"}));
  EXPECT_THAT(silent_at(seats[0]), ElementsAre("N3")) << "its ballot would still count in the first";

  const std::string first = fmt::format("{:016x}", polls_in(seats[0]->log()).front().id());
  ASSERT_TRUE(seats[0]->act(now, {.verb = Action::Verb::close_vote, .question = first}));
  const Verdict later = ask(seats[0], Matter::votes);
  EXPECT_EQ(later.kind, whole);
  EXPECT_THAT(later.why, testing::HasSubstr("N3"));
}

TEST_F(AnAnswer, AlsoIfItTookOneOfItsMessagesWithIt) {
  const Post second{seats[3]->self().run, 1, 0, "N3", "Hello again"};
  ASSERT_TRUE(give(seats[1].run->meeting,
                   Entry::sign(Identity{seats[3].seed()}, seats[3]->log().key(), today(), second)));
  seats[3].run.reset();
  pass(2min);
  EXPECT_EQ(ask(seats[0], Matter::chat).kind, partial);
  end_call();
  begin_call({0, 1});
  expect_all(seats[1], whole, 500ms);
}

TEST_F(AnAnswer, OrInTheOneAfterIfNobodySawItGo) {
  for (const size_t number : {2, 1, 0}) leave(seats[number]);
  seats[3].run.reset();
  begin_call({0, 1, 2});
  EXPECT_THAT(silent_at(seats[0]), ElementsAre("N3"));
  end_call();
  begin_call({0, 1});
  expect_all(seats[1], whole, 500ms);
}

TEST_F(AnAnswer, IsNotWholeAtOneWhoLeftEarlyAndIsBackAlone) {
  leave(seats[0]);
  end_call();
  for (int day = 0; day < 3; ++day, end_call()) {
    begin_call({0});
    EXPECT_THAT(silent_at(seats[0]), UnorderedElementsAre("N1", "N2", "N3"));
  }
}

TEST_F(AnAnswer, NorAtOneWhoLeftLastSinceOthersMayHaveMetMeanwhile) {
  end_call();
  begin_call({0});
  EXPECT_THAT(silent_at(seats[0]), testing::IsEmpty());
}

TEST_F(AnAnswer, NorAtOneWhoHasStayedOnAloneOvernight) {
  for (const size_t number : {3, 2, 1}) leave(seats[number]);
  pass(5s);
  step = 200ms;
  pass(1h);
  expect_all(seats[0], whole);
  pass(6h);
  expect_all(seats[0], but_for_silent);
}

TEST_F(AnAnswer, NorOnTheNextDayAtTheSmallSideOfACut) {
  gather(5);
  seats[3].side = seats[4].side = 1;
  pass(3min);
  end_call();
  begin_call({3, 4});
  EXPECT_THAT(silent_at(seats[3]), UnorderedElementsAre("N0", "N1", "N2"));
}

TEST_F(AnAnswer, DoesNotCallANodeSilentThatOnlyStalls) {
  seats[3].is_paused = true;
  const Instant asked_at = now;
  std::optional<Verdict> verdict;
  for (; !verdict; pass(step)) {
    seats[3].is_paused = now < asked_at + 5500ms;
    verdict = seats[0]->verdict(Matter::chat, asked_at, now);
  }
  EXPECT_EQ(verdict->kind, whole) << verdict->why;
}

TEST_F(AnAnswer, StaysPartialHoweverLongABacklogTakes) {
  seats[3].run->mesh.set_strength(now, Rate::from_kbps(400), true);
  seats[3].side = 1;
  pass(20s);
  for (uint64_t number = 0; number < 600; ++number) {
    const Post post{RunTag{static_cast<uint32_t>(number + 1)}, 0, 0, "", std::string(700, 'x')};
    ASSERT_TRUE(give(seats[3].run->meeting,
                     Entry::sign(Identity{seats[3].seed()}, seats[3]->log().key(), today(), post)));
  }
  seats[3].side = 0;
  const Instant healed_at = now;
  while (!ask(seats[0], Matter::chat).is_whole()) ASSERT_LT(now, healed_at + 30min);
  EXPECT_GT(now, healed_at + 3min);
  EXPECT_EQ(messages_at(seats[0].run->meeting), 600U);
}

TEST_F(AnAnswer, IsPartialFromADamagedFolderUntilAMemberWhoWasThereHasRefilledIt) {
  talk();
  end_call();
  spoil_sector(seats[0]);
  begin_call({0});
  expect_all(seats[0], partial, 0s);

  // A newcomer has only what it was given, and a restart does not make it a witness.
  Seat& newcomer = add();
  for (int round = 0; round < 2; ++round, end_call(), begin_call({0, 4})) {
    pass(40s);
    expect_all(seats[0], partial);
    expect_all(newcomer, partial);
  }

  start(seats[1]);
  pass(6s);
  ASSERT_TRUE(seats[0]->act(now, {Action::Verb::admit, newcomer.id().to_string()}));
  pass(2s);
  for (const size_t number : {0, 4}) {
    expect_all(seats[number], whole);
    EXPECT_EQ(messages_at(seats[number].run->meeting), 32U);
  }
  end_call();
  begin_call({0});
  expect_all(seats[0], but_for_silent);
}

TEST_F(AnAnswer, SoIsOneFromADamagedLogButNotFromATornOne) {
  talk();
  end_call();
  Bytes& log = seats[0].folder.log;
  log.resize(log.size() - 5);
  begin_call({0});
  expect_all(seats[0], but_for_silent);
  end_call();
  std::fill_n(log.begin() + std::ssize(log) / 2, 200, 0);
  begin_call({0});
  expect_all(seats[0], partial);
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

}  // namespace
}  // namespace tidemesh::meeting
