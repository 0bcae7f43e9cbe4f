// Who is given the chat, ballots and captions of a call that they were not in.

#include <fmt/format.h>

#include "meeting/assembly.h"
#include "meeting/history_rig.h"

namespace tidemesh::meeting {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Verb = Action::Verb;

// Seat 0 chairs, and nobody has been admitted. Monday's call has begun with seats 0 to 3.
class EarlierCalls : public testing::Test, public Assembly {
 protected:
  void SetUp() override {
    gather(4);
    talk(1, "Monday");
  }

  void talk(size_t number, const std::string& text) {
    ASSERT_TRUE(say(seats[number], text));
    pass(2s);
  }
  void order(const Action& action) {
    ASSERT_TRUE(seats[0]->act(now, action));
    pass(3s);
  }
  void end_call(std::optional<size_t> but_for = {}) {
    for (Seat& seat : seats | std::views::reverse) {
      if (seat.run && seat.number != but_for) leave(seat);
    }
  }
  void begin_call(std::initializer_list<size_t> numbers, Duration after = 24h) {
    now += after;
    for (const size_t number : numbers) start(seats[number]);
    pass(6s);
  }
  Seat& newcomer(bool is_relay = false) {
    Seat& seat = add(is_relay);
    pass(8s);
    return seat;
  }
  static std::vector<std::string> chat(const Seat& seat) {
    std::vector<std::string> texts;
    for (const Transcript::Place& place : seat->history().transcript().order())
      texts.push_back(said_in(entry_at(seat, place.id))->text);
    return texts;
  }
  static Entry entry_at(const Seat& seat, EntryId id) {
    std::optional<Entry> found;
    for_each_record(seat.folder.history, seat->log().key(), [&](const Record& record, size_t, size_t) {
      if (const auto* entry = std::get_if<Entry>(&record); entry != nullptr && entry->id == id)
        found = *entry;
    });
    return found.value();
  }
  void expect_whole(const Seat& seat, Matter matter, bool covers_own_calls) {
    const Verdict verdict = ask(seat, matter);
    EXPECT_TRUE(verdict.is_whole()) << seat.number << ": " << verdict.why;
    EXPECT_EQ(verdict.why, "") << seat.number;
    EXPECT_EQ(verdict.covers_own_calls, covers_own_calls) << seat.number;
  }
  static void push(Seat& from, const Message& message) {
    for (const Peer peer : from.run->mesh.linked()) from.run->mesh.post(peer, encode(message));
  }
};

TEST_F(EarlierCalls, AreWithheldFromANewcomerOrARelayUntilAChairAdmitsThem) {
  end_call();
  begin_call({0, 1, 2, 3});
  talk(2, "Tuesday");
  for (const bool is_relay : {false, true}) {
    Seat& eve = newcomer(is_relay);
    EXPECT_THAT(chat(eve), ElementsAre("Tuesday"));
    expect_whole(eve, Matter::chat, true);
    expect_whole(eve, Matter::attendance, false);
    EXPECT_TRUE(eve->view(now).chat_complete);

    order({Verb::admit, eve.id().to_string()});
    EXPECT_THAT(chat(eve), ElementsAre("Monday", "Tuesday"));
    expect_whole(eve, Matter::chat, false);
  }
}

TEST_F(EarlierCalls, IncludeOneThatEndedAnHourAgo) {
  end_call();
  begin_call({0, 1}, 1h);
  EXPECT_THAT(chat(newcomer()), IsEmpty());
}

TEST_F(EarlierCalls, IncludeOneThatAChairHeldAlone) {
  end_call();
  begin_call({0});
  talk(0, "A note");
  end_call();
  begin_call({0});
  EXPECT_THAT(chat(newcomer()), IsEmpty());
}

TEST_F(EarlierCalls, DoNotIncludeTheBeginningOfALongAndQuietOne) {
  for (int minute = 0; minute < 120; ++minute) {
    step = 500ms;
    pass(1min);
  }
  step = 10ms;
  pass(10s);
  Seat& latecomer = newcomer();
  EXPECT_THAT(chat(latecomer), ElementsAre("Monday"));
  expect_whole(latecomer, Matter::chat, false);
}

TEST_F(EarlierCalls, GoToARegularWholeIfSheWasInThemAndNotIfSheWasAway) {
  leave(seats[3]);
  talk(1, "Monday's end");
  end_call();
  begin_call({0, 1, 2});
  talk(1, "Tuesday");
  end_call();
  begin_call({0, 1, 2, 3});
  talk(1, "Wednesday");
  EXPECT_THAT(chat(seats[3]), ElementsAre("Monday", "Monday's end", "Wednesday"));
  expect_whole(seats[3], Matter::chat, true);
  for (const size_t number : {0, 1, 2}) expect_whole(seats[number], Matter::chat, false);

  leave(seats[3]);
  seats[3].folder = {.home = 2};
  start(seats[3]);
  pass(10s);
  EXPECT_THAT(chat(seats[3]), ElementsAre("Monday", "Monday's end", "Wednesday"));
}

TEST_F(EarlierCalls, ReachAChairWhoMissedOneAndHearsOfItFromSomebodyWhoDidToo) {
  end_call();
  begin_call({0, 1, 2, 3});  // so that they are regulars, and can save without the chair
  end_call();
  begin_call({1, 2, 3});
  talk(1, "Tuesday");
  end_call();
  begin_call({1, 2, 3});
  newcomer();
  end_call(4);
  begin_call({0}, 1min);
  EXPECT_THAT(chat(seats[0]), ElementsAre("Monday"));
  EXPECT_FALSE(ask(seats[0], Matter::chat).is_whole());

  begin_call({1, 2, 3}, 1s);
  EXPECT_THAT(chat(seats[0]), ElementsAre("Monday", "Tuesday"));
  expect_whole(seats[0], Matter::chat, false);
}

TEST_F(EarlierCalls, LeaveNoGapInTheNumbersOfSomebodyWhoseNodeRanThroughTheNight) {
  order({Verb::captioner, seats[1].id().to_string()});
  ASSERT_TRUE(seats[1]->caption(now, {"Said on Monday"}));
  pass(2s);
  end_call(1);
  begin_call({0, 2, 3});
  talk(1, "Tuesday");
  ASSERT_TRUE(seats[1]->caption(now, {"Said on Tuesday"}));
  Seat& eve = newcomer();
  EXPECT_THAT(chat(eve), ElementsAre("Tuesday"));
  expect_whole(eve, Matter::chat, true);
  expect_whole(eve, Matter::transcript, true);
  const CaptionBook& captions = eve->history().captions();
  ASSERT_EQ(captions.arrivals().size(), 1);
  EXPECT_FALSE(captions.follows_gap(caption_terms(eve->log()), *captions.arrivals().front()));
}

TEST_F(EarlierCalls, ShowANewcomerTheCountsOfAClosedVoteAndNoBallot) {
  order({.verb = Verb::ask, .text = "Move the depot?"});
  for (const size_t number : {1, 2, 3})
    ASSERT_TRUE(seats[number]->act(now, {.verb = Verb::vote, .text = number == 3 ? "No" : "Yes"}));
  pass(3s);
  end_call();
  begin_call({0, 1, 2, 3});
  Seat& eve = newcomer();
  EXPECT_EQ(ask(eve, Matter::votes).kind, Verdict::Kind::partial) << "its counts lack Monday's ballots";
  EXPECT_FALSE(eve->view(now).votes_complete);

  order({.verb = Verb::close_vote});
  EXPECT_EQ(eve->history().ballots().batches(), 0);
  expect_whole(eve, Matter::votes, true);
  const Vote vote = eve->view(now).votes.at(0);
  EXPECT_THAT(vote.counts, ElementsAre(2, 1, 0));
  EXPECT_FALSE(vote.is_unchecked);
}

TEST_F(EarlierCalls, AreNotOpenedByVisitsAndBadgesThatStrangersDateBack) {
  const Date monday = today();
  end_call();
  begin_call({0, 1, 2, 3});
  Seat& eve = newcomer();
  Seat& accomplice = newcomer();
  const Key& key = eve->log().key();
  push(eve, Pushed{Entry::sign(Identity{eve.seed()}, key, monday,
                               Attended{RunTag{7}, 0, 1, "Eve", monday - kHour, today(), End::goodbye})});
  push(accomplice,
       Pushed{Entry::sign(Identity{accomplice.seed()}, key, monday, Register{{}, {veil_of(key, eve.id())}})});
  pass(40s);
  ASSERT_EQ(rows_of(eve.id(), seats[1].run->meeting).size(), 2);
  push(eve, Want{{seats[1]->history().transcript().order().begin()->id}});
  pass(5s);
  EXPECT_THAT(chat(eve), IsEmpty());
}

TEST_F(EarlierCalls, AreNotAwaitedForAStubThatIsMadeUp) {
  order({.verb = Verb::ask, .text = "Move the depot?"});
  const EntryId question = seats[0]->view(now).votes.at(0).id;
  end_call();
  begin_call({0, 1, 2, 3});
  push(seats[3], Withheld{{Section::chat, today() - kDay, 42}});
  push(seats[3], Withheld{{Section::visits, today() - kDay, 43, question}});
  pass(10s);
  ASSERT_TRUE(seats[0]->archive().is_withheld(42));
  for (const size_t number : {0, 1}) {
    for (const Matter matter : {Matter::chat, Matter::votes}) expect_whole(seats[number], matter, false);
  }
  leave(seats[0]);
  begin_call({0}, 1s);
  expect_whole(seats[0], Matter::chat, false);
}

}  // namespace
}  // namespace tidemesh::meeting
