#include "session/local_guests.h"

#include <gmock/gmock.h>

#include "client/codec.h"
#include "node/gathering.h"
#include "session/kept_vote.h"

namespace tidemesh {
namespace {

// A client of the second node brings people in. The first node chairs, and listens.
class PeopleOfAClient : public testing::Test {
 protected:
  using Standing = api::GuestStanding;
  using Order = meeting::Action::Verb;

  PeopleOfAClient() { all[0].watch(all.now, {}); }

  void bring(uint8_t number) {
    ASSERT_TRUE(guests->set(all.now, {number, Seed{number}, true, fmt::format("Caller {}", number)}));
  }
  void run_for(Duration time, bool speaking = false) {
    for (const Instant end = all.now + time; all.now < end; all.run_for(20ms)) {
      if (speaking) {
        ASSERT_TRUE(guests->speak(all.now, all.now, {.number = 1, .data = Bytes(40, 1)}));
      }
      Bytes out;
      guests->tend(all.now, out);
      api::Splitter splitter{api::kMaxNoticeBytes};
      splitter.append(out);
      while (const std::optional<ByteView> message = splitter.next()) {
        const api::Notice notice = api::decode_notice(*message).value();
        if (const auto* state = std::get_if<api::GuestState>(&notice)) told[state->number] = *state;
        if (const auto* news = std::get_if<api::GuestPast>(&notice)) past = *news;
        if (const auto* news = std::get_if<api::Removed>(&notice)) removed = news->ids;
      }
    }
  }
  // Of fifty.
  size_t frames_heard() {
    all.machines[0].played = 0;
    run_for(1s, true);
    run_for(200ms);
    return all.machines[0].played;
  }
  void order(meeting::Action action) {
    if (action.verb != Order::door && action.verb != Order::new_link) action.who = told[1].id.to_string();
    ASSERT_TRUE(all[0].meeting().act(all.now, action));
    run_for(2s);
  }

  test::Gathering all{2};
  std::optional<LocalGuests> guests{std::in_place, all[1]};
  std::map<uint32_t, api::GuestState> told;
  api::GuestPast past;
  std::vector<PeerId> removed;
};

TEST_F(PeopleOfAClient, WaitAtTheDoorAndAreHeardOnlyWhileAChairAllows) {
  order({.verb = Order::door, .door = meeting::DoorMode::waiting_room});
  bring(1);
  run_for(2s);
  EXPECT_EQ(told[1].standing, Standing::waiting);
  EXPECT_EQ(all[0].meeting().view(all.now).waiting.at(0).name, "Caller 1");
  EXPECT_EQ(frames_heard(), 0);
  order({Order::admit});
  EXPECT_EQ(frames_heard(), 50);
  order({Order::mute});
  EXPECT_TRUE(told[1].muted);
  EXPECT_EQ(frames_heard(), 0);
  order({Order::unmute});
  EXPECT_EQ(frames_heard(), 50);
  EXPECT_EQ(all.machines[0].missed, 0);
  order({Order::remove});
  EXPECT_EQ(told[1].standing, Standing::removed);
  EXPECT_EQ(frames_heard(), 0);
}

TEST_F(PeopleOfAClient, RaiseAHandAndLeaveAVisit) {
  bring(1);
  run_for(2s);
  ASSERT_TRUE(guests->set_hand(all.now, {1, true}));
  run_for(1s);
  EXPECT_TRUE(told[1].hand);
  EXPECT_THAT(all[0].meeting().view(all.now).hands, testing::ElementsAre(told[1].id));
  order({Order::lower_hand});
  EXPECT_FALSE(told[1].hand);

  ASSERT_TRUE(guests->drop(all.now, {1}));
  run_for(10s);
  EXPECT_EQ(all[0].meeting().view(all.now).people.size(), 2);
  EXPECT_EQ(std::ranges::count(all[0].meeting().attendance(), "Caller 1", &meeting::Attendee::name), 1);
}

TEST_F(PeopleOfAClient, HaveAKeptVoteTakenOnceAndWithNoVisit) {
  bring(1);
  run_for(2s);
  const meeting::EntryId question =
      all[0].meeting().act(all.now, {.verb = Order::ask, .text = "Move the depot?"}).value();
  ASSERT_TRUE(guests->drop(all.now, {1}));
  run_for(10s);
  const auto hand_in = [&](uint8_t key, uint8_t choice) {
    const Result<bool> is_here = take_kept_vote(all.now, all[1].meeting(), {Seed{key}, question, choice});
    run_for(2s);
    return is_here;
  };
  for (const uint8_t choice : {0, 4}) EXPECT_FALSE(hand_in(1, choice).has_value());
  for (int times = 0; times < 2; ++times) EXPECT_TRUE(hand_in(1, 2).value());
  EXPECT_EQ(all[0].meeting().history().ballots().papers_of(question, told[1].id).size(), 1);
  EXPECT_EQ(all[0].meeting().attendance().size(), 3);

  order({.verb = Order::door, .door = meeting::DoorMode::locked});
  EXPECT_FALSE(hand_in(2, 1).has_value()) << "a stranger";
  ASSERT_TRUE(all[0].meeting().act(all.now, {.verb = Order::close_vote}));
  run_for(2s);
  EXPECT_TRUE(hand_in(1, 2).value());
  EXPECT_FALSE(hand_in(1, 3).value());
  EXPECT_THAT(all[0].meeting().view(all.now).votes.at(0).counts, testing::ElementsAre(0, 1, 0));
}

TEST_F(PeopleOfAClient, HaveAKeptVoteCountedThoughABackupHoldsTheSameChoice) {
  const meeting::EntryId question =
      all[0].meeting().act(all.now, {.verb = Order::ask, .text = "Move the depot?"}).value();
  const auto hand_in = [&](uint8_t choice) {
    all.run_for(15s);
    ASSERT_TRUE(take_kept_vote(all.now, all[1].meeting(), {Seed{1}, question, choice}).value());
    all.run_for(3s);
  };
  hand_in(1);
  const Bytes backup = all.machines[1].disk;
  hand_in(2);
  guests.reset();
  all.machines[1].disk = backup;
  all.machines[1].side = 1;
  all.start(1);
  hand_in(1);
  all.machines[1].side = 0;
  all.run_for(30s);
  EXPECT_THAT(all[0].meeting().view(all.now).votes.at(0).counts, testing::ElementsAre(1, 0, 0));
}

TEST_F(PeopleOfAClient, HaveOneVoteEach) {
  bring(1);
  run_for(2s);
  ASSERT_TRUE(all[0].meeting().act(all.now, {.verb = Order::ask, .text = "Move the depot?"}));
  run_for(1s);
  EXPECT_EQ(told[1].choices, 3);
  for (const uint8_t choice : {0, 4}) EXPECT_FALSE(guests->vote(all.now, {1, told[1].question, choice}));
  for (const uint8_t choice : {1, 2}) ASSERT_TRUE(guests->vote(all.now, {1, told[1].question, choice}));
  run_for(2s);
  EXPECT_THAT(all[0].meeting().view(all.now).votes.at(0).counts, testing::ElementsAre(0, 1, 0));

  ASSERT_TRUE(
      all[0].meeting().act(all.now, {.verb = Order::ask, .text = "Send?", .choices = {"2 vans", "3 vans"}}));
  run_for(1s);
  EXPECT_EQ(told[1].choices, 0) << "a 2 could mean either";
}

// The caller votes and hangs up while its node is alone, with a clock that is two hours fast.
class PeopleOfAClientWithAFastClock : public PeopleOfAClient {
 protected:
  void SetUp() override {
    ASSERT_TRUE(all[0].meeting().act(all.now, {.verb = Order::ask, .text = "Move the depot?"}));
    run_for(1s);
    all.machines[1].side = 1;
    set_clock(2 * meeting::kHour);
    run_for(10s);
    bring(1);
    run_for(2s);
    ASSERT_TRUE(guests->vote(all.now, {1, told[1].question, 1}));
    run_for(1s);
    ASSERT_TRUE(guests->drop(all.now, {1}));
    run_for(1s);
    set_clock(0);
    all.machines[1].side = 0;
    run_for(10s);
    bring(1);
    run_for(5s);
  }
  void set_clock(meeting::Date ahead) {
    all[1].meeting().set_date(all.now, static_cast<meeting::Date>(all.now.time_since_epoch() / 1ms) + ahead);
  }
};

TEST_F(PeopleOfAClientWithAFastClock, AreListedAgainAndStayThroughALock) {
  EXPECT_NE(all[0].meeting().roster().find(told[1].id), nullptr);
  order({.verb = Order::door, .door = meeting::DoorMode::locked});
  EXPECT_EQ(told[1].standing, Standing::admitted);
  EXPECT_EQ(frames_heard(), 50);
}

TEST_F(PeopleOfAClientWithAFastClock, CanChangeTheirVotes) {
  ASSERT_TRUE(guests->vote(all.now, {1, all[0].meeting().view(all.now).votes.at(0).id, 2}));
  run_for(2s);
  EXPECT_THAT(all[0].meeting().view(all.now).votes.at(0).counts, testing::ElementsAre(0, 1, 0));
}

TEST_F(PeopleOfAClient, ComeBackThroughALockedDoorAfterTheirNodeHasRestarted) {
  bring(1);
  run_for(5s);
  order({.verb = Order::door, .door = meeting::DoorMode::locked});
  guests.reset();
  all.start(1);
  guests.emplace(all[1]);
  bring(1);
  bring(2);
  run_for(10s);
  EXPECT_EQ(told[1].standing, Standing::admitted);
  EXPECT_EQ(told[2].standing, Standing::locked_out);
  EXPECT_EQ(frames_heard(), 50);
}

TEST_F(PeopleOfAClient, WaitAtTheDoorIfTheirNodeHasOnlyAReplacedLink) {
  order({Order::new_link});
  bring(1);
  run_for(2s);
  EXPECT_EQ(told[1].standing, Standing::waiting);

  guests->disconnect(all.now);
  guests.emplace(all[0]);
  bring(2);
  run_for(2s);
  EXPECT_EQ(all[1].meeting().standing(told[2].id), meeting::Standing::admitted);
}

TEST_F(PeopleOfAClient, ComeByTheirOwnLinkThoughTheirNodeHasANewerOne) {
  const std::string old = all[0].invitation(1).to_string();
  order({Order::new_link});
  guests.emplace(all[0]);
  ASSERT_TRUE(guests->set_link({old}));
  bring(1);
  ASSERT_TRUE(guests->set_link({all[0].invitation(1).to_string()}));
  bring(2);
  ASSERT_FALSE(guests->set_link({"no link"}));
  bring(3);
  run_for(3s);
  EXPECT_EQ(told[1].standing, Standing::waiting);
  EXPECT_EQ(told[2].standing, Standing::admitted);
  EXPECT_EQ(told[3].standing, Standing::waiting);
}

TEST_F(PeopleOfAClient, LearnOfOrdersThatCameAndWentWhileTheirNodeWasAway) {
  bring(1);
  guests->follow_removals();
  run_for(2s);
  all.machines[1].paused = true;
  for (const Order verb : {Order::mute, Order::unmute, Order::lower_hand}) {
    ASSERT_TRUE(all[0].meeting().act(all.now, {.verb = verb, .who = told[1].id.to_string()}));
    all.run_for(500ms);
  }
  all.machines[1].paused = false;
  run_for(10s);
  EXPECT_FALSE(told[1].muted);
  EXPECT_NE(past.mutes, 0);
  EXPECT_NE(past.lowering, 0);
  ASSERT_TRUE(guests->drop(all.now, {1}));
  order({Order::remove});
  EXPECT_THAT(removed, testing::ElementsAre(told[1].id));
}

TEST_F(PeopleOfAClient, LearnThatAVoteWasClosedBeyondACut) {
  bring(1);
  run_for(2s);
  ASSERT_TRUE(all[0].meeting().act(all.now, {.verb = Order::ask, .text = "Move the depot?"}));
  run_for(1s);
  const uint64_t question = told[1].question;
  all.machines[1].side = 1;
  ASSERT_TRUE(all[0].meeting().act(all.now, {Order::close_vote}));
  run_for(10s);
  ASSERT_TRUE(guests->vote(all.now, {1, question, 2}));
  run_for(2s);
  EXPECT_EQ(past.uncounted, 0);
  all.machines[1].side = 0;
  run_for(20s);
  EXPECT_EQ(past.uncounted, question);
}

TEST_F(PeopleOfAClient, HaveSpeechThatItLostCountedAsMissed) {
  bring(1);
  run_for(2s);
  EXPECT_EQ(frames_heard(), 50);
  ASSERT_TRUE(guests->skip_speech(all.now, {1, 400}));
  run_for(1s);
  EXPECT_EQ(all.machines[0].missed, 400);
  EXPECT_EQ(frames_heard(), 50);
}

// They may mute or hang up before it is back, so nothing else need ever tell a recorder of their words.
class PeopleOfAClientWhoSpeak : public PeopleOfAClient {
 protected:
  void SetUp() override {
    all[0].keep_speech(all.now, true);
    bring(1);
    run_for(2s);
    ASSERT_EQ(frames_heard(), 50);
  }
  void stop_their_node() {
    all[1].leave(all.now);
    while (!all[1].has_left()) all.run_for(1ms);
  }
  bool is_in_doubt() {
    all.run_for(10s);
    return !std::ranges::all_of(all[0].unknown_speech(all.now), &UnknownSpan::is_alone);
  }
};

TEST_F(PeopleOfAClientWhoSpeak, LeaveADoubtIfTheirNodeCrashesAndIsBackAtOnce) {
  guests.reset();
  all.start(1);
  EXPECT_TRUE(is_in_doubt());
}

TEST_F(PeopleOfAClientWhoSpeak, AlsoIfTheyAreMutedThenSinceTheyCanUnmuteWithoutIt) {
  ASSERT_TRUE(guests->set(all.now, {1, Seed{1}, false, "Caller 1"}));
  run_for(10s);
  guests.reset();
  all.start(1);
  EXPECT_TRUE(is_in_doubt());
}

TEST_F(PeopleOfAClientWhoSpeak, OrIfItIsStopped) {
  stop_their_node();
  EXPECT_TRUE(is_in_doubt());
}

TEST_F(PeopleOfAClientWhoSpeak, OrIfTheirClientGoes) {
  guests->disconnect(all.now);
  EXPECT_TRUE(is_in_doubt());
}

TEST_F(PeopleOfAClientWhoSpeak, AreUnknownFromTheirLastTallyUntilTheNext) {
  const Instant last = all.now;
  ASSERT_TRUE(guests->tally_speech(all.now, {1}));
  run_for(6s);
  const std::vector<UnknownSpan> spans = all[0].unknown_speech(all.now);
  ASSERT_EQ(spans.size(), 1U);
  EXPECT_NEAR(to_ms(spans[0].from - last), 0, 50);
  ASSERT_TRUE(guests->tally_speech(all.now, {1}));
  run_for(1500ms);
  EXPECT_TRUE(all[0].unknown_speech(all.now).empty());
}

TEST_F(PeopleOfAClientWhoSpeak, ButNotIfTheyHaveHungUpOrMutedBefore) {
  bring(2);
  run_for(2s);
  ASSERT_TRUE(guests->set(all.now, {2, Seed{2}, false, "Caller 2"}));
  ASSERT_TRUE(guests->drop(all.now, {1}));
  stop_their_node();
  EXPECT_FALSE(is_in_doubt());
}

TEST_F(PeopleOfAClient, WhoSayNoGoodbyeAreListedAsLastHeard) {
  bring(1);
  run_for(30s);
  ASSERT_TRUE(guests->lose(all.now, all.now - 20s, 1));
  run_for(10s);
  const std::vector<meeting::Attendee> rows = all[0].meeting().attendance();
  const auto row = std::ranges::find(rows, "Caller 1", &meeting::Attendee::name);
  ASSERT_NE(row, rows.end());
  EXPECT_EQ(row->end, meeting::Attendee::End::last_heard);
  EXPECT_NEAR(static_cast<double>(row->left - row->arrived), 10'000, 2000);
}

TEST_F(PeopleOfAClient, WaitForASeatWhenTheirNodeIsFull) {
  for (uint8_t number = 1; number <= 65; ++number) bring(number);
  run_for(2s);
  EXPECT_EQ(told[64].standing, Standing::admitted);
  EXPECT_EQ(told[65].standing, Standing::no_room);
  for (int look = 0; look < 5; ++look, run_for(300ms))
    EXPECT_EQ(all[0].meeting().guests_without_room().size(), 1) << "the chair is told";
  ASSERT_TRUE(guests->drop(all.now, {1}));
  run_for(2s);
  EXPECT_EQ(told[65].standing, Standing::admitted);
  EXPECT_TRUE(all[0].meeting().guests_without_room().empty());
}

TEST_F(PeopleOfAClient, NeedANameAndKeepTheirKey) {
  for (const std::string& name : {std::string{}, std::string(65, 'a'), std::string{"\xff"}})
    EXPECT_FALSE(guests->set(all.now, {.number = 1, .name = name}));
  EXPECT_FALSE(guests->set_hand(all.now, {1, true}));
  bring(1);
  EXPECT_FALSE(guests->set(all.now, {1, Seed{2}, true, "Another"}));
}

}  // namespace
}  // namespace tidemesh
