#include "phone/switchboard.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "base/overloaded.h"
#include "sound/tones.h"
#include "wire/local_guest_key.h"
#include "wire/phone_pin.h"

namespace tidemesh::phone {
namespace {

using api::GuestStanding;
using sound::Tone;

// A switchboard in virtual time, with a node that only answers and takes notes. Each prompt is a short tone.
class Calls : public testing::TestWithParam<LineCodec> {
 protected:
  static constexpr int kMeetingHertz = 700;
  static constexpr int kOwnHertz = 1100;

  static Prompts beeps() {
    Prompts prompts;
    for (uint8_t each = 0; each <= static_cast<uint8_t>(digit_prompt(8)); ++each) {
      for (const int rate : {kNarrowband, kWideband})
        prompts[{Prompt{each}, rate}] = Tone{2000, 0.3f, rate}.next(320);
    }
    return prompts;
  }

  Calls() { board.note_connected(); }

  void take(const api::Request& request) {
    std::visit(
        Overloaded{
            [&](api::GetStatus) { answers.emplace_back(status); },
            [&](api::FollowRemovals) { answers.emplace_back(removals); },
            [&](api::GetOwnLink) { answers.emplace_back(api::InvitationText{link.to_string()}); },
            [&](const api::SetGuestLink& given) { guests_link = Invitation::parse(given.text).value(); },
            [&](const api::GuestVote& vote) { voted_on = vote.question; },
            [&](const api::Act& act) { acts.push_back(act.json); },
            [&](api::GuestGap gap) { frames_lost += gap.frames; },
            [&](api::GetInvitation) {
              answers.push_back(gives_link ? api::Notice{api::InvitationText{link.to_string()}}
                                           : api::Refused{api::type_of(request), "replaced"});
            },
            [&](const api::SetGuest& guest) { guests[guest.number] = guest; },
            [&](api::DropGuest guest) { guests.erase(guest.number); },
            [&](api::LoseGuest guest) { last_heard[guest.number] = guest.heard_at; },
            [&](const api::GuestSpeech& speech) {
              std::ranges::copy(speech_decoder.decode(speech.data), std::back_inserter(spoken));
            },
            [](const auto&) {}},
        request);
  }
  void run_for(
      Duration time, const std::function<void()>& each_packet = [] {}) {
    for (const Instant end = now + time; now < end; now += kPacketTime) {
      for (const api::Notice& notice :
           is_node_paused ? std::vector<api::Notice>{} : std::exchange(answers, {}))
        board.handle(now, notice);
      each_packet();
      board.handle_timeout(now);
    }
  }
  void press(CallId id, std::string_view keys) {
    for (const char key : keys) board.press(now, id, key);
    run_for(60ms);
  }
  void call(CallId id, const std::string& keys, const std::string& number = "+15550100789") {
    board.begin_call(now, id, number, codec);
    press(id, keys);
  }
  void set(GuestStanding standing, bool muted = false) {
    board.handle(now, api::GuestState{1, PeerId{{1}}, standing, muted});
    run_for(2s);
  }
  // What the first caller hears of the meeting, and of their own voice.
  std::pair<double, double> listen(AudienceId audience = AudienceId::main_room) {
    std::vector<std::tuple<PeerId, Tone, sound::Encoder>> voices;
    for (const auto& [id, hertz] : {std::pair{PeerId{{1}}, kOwnHertz}, {PeerId{{2}}, kMeetingHertz}})
      voices.emplace_back(id, Tone(hertz, 0.2f, sound::kFullRate), sound::Encoder::Settings{});
    const auto speak = [&] {
      for (auto& [id, tone, encoder] : voices) {
        const StreamId stream = stream_of(RunTag{id.key[0]}, Track::speech);
        const Bytes packet = encoder.encode(tone.next(960));
        const PlayFrame frame{id, stream, 0, {.codec = Codec::opus}, now, now + 1s, packet, audience};
        board.handle(now, audience == AudienceId::main_room ? api::Notice{api::Frame{frame, now}}
                                                            : api::RoomSpeech{frame});
      }
    };
    run_for(500ms, speak);
    heard.clear();
    run_for(1s, speak);
    std::vector<float> samples;
    LineDecoder decoder{codec};
    for (const Bytes& packet : heard) std::ranges::copy(decoder.decode(packet), std::back_inserter(samples));
    const int rate = sample_rate_of(codec);
    return {Tone(kMeetingHertz, 1, rate).within(samples), Tone(kOwnHertz, 1, rate).within(samples)};
  }
  // The first caller sends a second of it, three packets at a time.
  void talk(float amplitude) {
    spoken.clear();
    Tone tone(kOwnHertz, amplitude, sample_rate_of(codec));
    LineEncoder encoder{codec};
    for (int packet = 1; packet <= 51; ++packet) {
      board.add_sound(1, encoder.encode(tone.next(packet_samples(codec))));
      if (packet % 3 == 0) run_for(3 * kPacketTime);
    }
  }
  // How many packets of prompts the first caller is sent.
  ptrdiff_t prompted_within(Duration time) {
    heard.clear();
    run_for(time);
    return std::ranges::count_if(
        heard, [](const Bytes& packet) { return packet != Bytes(packet.size(), packet[0]); });
  }
  void remove(const Seed& key) {
    removals.ids.push_back(local_guest_identity(key).id());
    board.handle(now, removals);
    run_for(1s);
  }
  void restart_bridge() {
    board = make_board(CallerBook::parse(board.book().take_unsaved().value_or("")).value());
    board.note_connected();
    run_for(1s);
  }
  std::string pin() const { return phone_pin(link); }

  Instant now{10s};
  LineCodec codec = LineCodec::pcmu;
  uint64_t voted_on = 0;
  std::vector<std::string> acts;
  Invitation link{.secret = {7}, .doors = {Address::v4(0xc6120001, 1)}};
  Status status{.joined = true, .meeting = "first"};
  std::vector<api::Notice> answers;
  std::map<CallId, api::SetGuest> guests;
  std::map<CallId, Instant> last_heard;
  sound::Decoder speech_decoder;
  std::vector<float> spoken;
  std::vector<Bytes> heard;
  std::set<CallId> hung_up;
  size_t wrong_pins = 0;
  api::Removed removals;
  Invitation guests_link;
  bool gives_link = true;
  bool is_node_paused = false;
  uint32_t frames_lost = 0;
  uint8_t starts = 0;
  Switchboard board = make_board({});

 private:
  Switchboard make_board(CallerBook book) {
    return {beeps(),
            std::move(book),
            Seed{++starts},
            {.tell_node = [this](const api::Request& request) { take(request); },
             .send_sound =
                 [this](CallId id, ByteView packet) {
                   if (id == 1) heard.emplace_back(packet.begin(), packet.end());
                 },
             .hang_up = [this](CallId id) { hung_up.insert(id); },
             .report = [this](const std::string& news) { wrong_pins += news.ends_with("wrong PIN") ? 1 : 0; },
             .show_pin = [](const std::string&) {}},
            now};
  }
};

TEST_P(Calls, HearTheOthersOnlyWhileTheyAreAdmitted) {
  codec = GetParam();
  call(2, pin());
  board.handle(now, api::GuestState{2, PeerId{{3}}, GuestStanding::admitted});
  call(1, "");
  EXPECT_LT(listen().first, 0.002);
  press(1, pin());
  set(GuestStanding::waiting);
  EXPECT_LT(listen().first, 0.002);
  set(GuestStanding::admitted);
  const auto [others, own] = listen();
  EXPECT_NEAR(others, 0.2, 0.05);
  EXPECT_LT(own, 0.005);
  set(GuestStanding::locked_out);
  EXPECT_LT(listen().first, 0.002);
}

TEST_P(Calls, HearOnlyTheirOwnRoomAndAreMutedByAMove) {
  codec = GetParam();
  call(1, pin());
  set(GuestStanding::admitted);
  const AudienceId room = audience_from(1, 1);
  EXPECT_LT(listen(room).first, 0.002);
  ASSERT_TRUE(guests[1].microphone);
  board.handle(now, api::GuestRoom{1, room, room});
  EXPECT_GT(prompted_within(2s), 0);
  EXPECT_FALSE(guests[1].microphone);
  for (const AudienceId own : {room, AudienceId::all_rooms}) EXPECT_NEAR(listen(own).first, 0.2, 0.05);
  for (const AudienceId other : {AudienceId::main_room, audience_from(1, 2)})
    EXPECT_LT(listen(other).first, 0.002);
}

TEST_P(Calls, AreHeardWholeThoughTheirPacketsComeInBursts) {
  codec = GetParam();
  call(1, pin());
  set(GuestStanding::admitted);
  talk(0);
  EXPECT_THAT(spoken, testing::IsEmpty());
  talk(0.2f);
  EXPECT_EQ(spoken.size(), 51 * 960);
  EXPECT_NEAR(Tone(kOwnHertz, 1, sound::kFullRate).within(spoken), 0.2, 0.05);
}

INSTANTIATE_TEST_SUITE_P(Codecs, Calls, testing::Values(LineCodec::pcmu, LineCodec::pcma, LineCodec::opus));

class CallersVotes : public Calls {
 protected:
  CallersVotes() {
    call(1, pin());
    key = guests.at(1).key;
    show(9);
    run_for(5s);
    press(1, "*73");
    show(9, 3);
  }
  void show(uint64_t question, uint8_t counted = 0) {
    board.handle(now, api::GuestState{.number = 1,
                                      .standing = GuestStanding::admitted,
                                      .question = question,
                                      .choices = 3,
                                      .counted = counted});
    run_for(2s);
  }
  void restart_node() {
    board.note_disconnected(now);
    board.note_connected();
    run_for(1s);
  }
  // Since the last call.
  void expect_handed_in(size_t times) {
    const std::string vote =
        fmt::format(R"({{"choice":3,"do":"kept_vote","key":"{:02x}","question":"0000000000000009"}})",
                    fmt::join(key, ""));
    EXPECT_EQ(std::exchange(acts, {}), std::vector(times, vote));
  }

  Seed key;
};

TEST_F(CallersVotes, GoToEachNodeThatComesBackThoughTheyHaveHungUp) {
  board.end_call(1);
  run_for(1s);
  expect_handed_in(0);
  for (int node = 0; node < 2; ++node) {
    restart_node();
    expect_handed_in(1);
    board.handle(now, api::Refused{api::type_of(api::Act{}), "catching up"});
    run_for(1s);
    expect_handed_in(1);
    board.handle(now, api::Done{"{}"});
    run_for(5s);
    expect_handed_in(0);
  }
  status.meeting = "another";
  restart_node();
  expect_handed_in(0);
}

// Its caller may well call again, and is then another voter.
TEST_F(CallersVotes, ButNotOneThatWasSaidToHaveFailed) {
  show(10);
  run_for(5s);
  press(1, "*71");
  ASSERT_EQ(voted_on, 10U);
  board.note_disconnected(now);
  run_for(11s);
  board.end_call(1);
  restart_node();
  expect_handed_in(1);  // that on the earlier question
}

TEST_F(CallersVotes, UnlessItChangesOneThatWasTaken) {
  press(1, "*71");
  board.note_disconnected(now);
  run_for(11s);
  board.end_call(1);
  restart_node();
  EXPECT_THAT(acts, testing::ElementsAre(testing::HasSubstr(R"("choice":1)")));
}

TEST_F(CallersVotes, AlsoIfAnotherQuestionHasBeenAskedSince) {
  restart_node();
  show(9, 3);
  expect_handed_in(0);
  show(10);
  expect_handed_in(1);
}

TEST_F(CallersVotes, AreSaidToBeInDoubtOnlyIfTheyWereClosedAtANodeThatLacksThem) {
  for (const bool is_lost : {false, true}) {
    restart_node();
    show(0);
    expect_handed_in(1);
    board.handle(now, api::Done{is_lost ? R"({"lost":true})" : "{}"});
    EXPECT_EQ(prompted_within(2s) > 0, is_lost);
  }
}

TEST_F(Calls, StaySilentAfterAMuteUntilTheyThemselvesUnmute) {
  call(1, pin());
  set(GuestStanding::admitted, true);
  press(1, "*6");
  set(GuestStanding::admitted, false);
  talk(0.2f);
  EXPECT_FALSE(guests.at(1).microphone);
  EXPECT_THAT(spoken, testing::IsEmpty());
  press(1, "*6");
  EXPECT_TRUE(guests.at(1).microphone);
}

TEST_F(Calls, EndAfterThreeWrongPinsOrAMinuteWithNone) {
  call(1, "111111111");
  call(2, "");
  press(1, "#22#");
  EXPECT_THAT(hung_up, testing::IsEmpty());
  press(1, "333333333");
  run_for(1s);
  EXPECT_THAT(hung_up, testing::ElementsAre(1));
  run_for(60s);
  EXPECT_THAT(hung_up, testing::ElementsAre(1, 2));
  EXPECT_THAT(guests, testing::IsEmpty());
}

TEST_F(Calls, OnManyLinesGuessOnceASecondAndKeepNobodyOut) {
  for (CallId id = 2; id < 62; ++id) call(id, "000000000", std::to_string(id));
  call(1, pin());
  run_for(10s);
  EXPECT_LE(wrong_pins, PinCheck::kFreeGuesses + 14);
  EXPECT_THAT(guests, testing::IsEmpty()) << "a quick answer would tell a right guess from a wrong one";
  run_for(30s);
  EXPECT_TRUE(guests.contains(1));
}

TEST_F(Calls, NeedTheNewPinAsSoonAsTheLinkIsReplaced) {
  call(1, "12*" + pin());
  const std::string old = pin();
  link.ticket = Seed{9};
  call(2, old);
  EXPECT_EQ(guests.size(), 1);
  press(2, pin());
  EXPECT_EQ(guests.at(1).name, "Tel. *789");
  EXPECT_EQ(guests.at(2).name, "Tel. *789 (2)");
}

TEST_F(Calls, FromANumberNeverComeBackAsTheSamePerson) {
  const auto key_of_a_call_that_ends = [&](GuestStanding standing) {
    call(1, pin());
    const Seed key = guests.at(1).key;
    set(standing);
    board.end_call(1);
    return key;
  };
  const Seed admitted = key_of_a_call_that_ends(GuestStanding::admitted);
  const Seed removed = key_of_a_call_that_ends(GuestStanding::removed);
  EXPECT_THAT(hung_up, testing::ElementsAre(1));
  EXPECT_NE(removed, admitted);
  remove(removed);
  call(2, pin());
  EXPECT_FALSE(guests.contains(2));
  board.handle(now, api::Removed{});
  EXPECT_NE(key_of_a_call_that_ends(GuestStanding::admitted), removed);
}

TEST_F(Calls, HoldWhileTheirNodeRestartsUnlessItComesBackInAnotherMeeting) {
  const auto restart_node = [&] {
    board.note_disconnected(now);
    answers.clear();
    guests.clear();
    run_for(30s);
    board.note_connected();
    run_for(1s);
  };
  call(1, pin());
  set(GuestStanding::admitted);
  const Seed key = guests.at(1).key;
  restart_node();
  EXPECT_EQ(guests.at(1).key, key);
  EXPECT_LT(listen().first, 0.002) << "they may have been removed meanwhile";
  status.meeting = "second";
  restart_node();
  EXPECT_THAT(guests, testing::IsEmpty());
  EXPECT_THAT(hung_up, testing::ElementsAre(1));
}

TEST_F(Calls, ComeBackByTheLinkWhosePinTheyKeyedIn) {
  link.ticket = Seed{8};
  gives_link = false;
  call(1, pin());
  set(GuestStanding::waiting);
  board.note_disconnected(now);
  link.ticket = Seed{9};
  guests_link = {};
  board.note_connected();
  run_for(10s);
  EXPECT_EQ(guests_link.ticket, Seed{8});
  call(2, pin());
  EXPECT_EQ(guests_link.ticket, Seed{9});
}

TEST_F(Calls, FromANumberStayOutThoughItsRemovalCameAfterItHadHungUpAndTheBridgeRestarted) {
  call(1, pin());
  const Seed key = guests.at(1).key;
  set(GuestStanding::admitted);
  board.end_call(1);
  restart_bridge();
  call(2, pin());
  remove(key);
  call(3, pin(), "0015550100789");
  call(4, pin());
  call(5, pin(), "+15550100788");
  run_for(1s);
  EXPECT_THAT(hung_up, testing::ElementsAre(2, 3, 4));
  EXPECT_THAT(guests, testing::ElementsAre(testing::Key(5)));

  board.handle(now, api::Removed{});
  call(6, pin());
  call(7, pin());
  EXPECT_NE(guests.at(6).key, key);
  EXPECT_NE(guests.at(7).key, key);
}

TEST_F(Calls, OfOthersGoOnWhenOneWithTheSameOrNoNumberIsRemoved) {
  call(1, pin());
  board.handle(now, api::GuestState{1, local_guest_identity(guests.at(1).key).id(), GuestStanding::admitted});
  call(2, pin());
  call(3, pin(), "anonymous");
  for (const CallId id : {1U, 3U}) remove(guests.at(id).key);
  call(4, pin(), "anonymous");
  EXPECT_THAT(hung_up, testing::IsEmpty());
  EXPECT_EQ(guests.size(), 4);
}

TEST_F(Calls, OfColleaguesWhoWaitedTogetherAreNotEndedTogether) {
  call(1, pin());
  set(GuestStanding::waiting);
  call(2, pin());
  remove(guests.at(1).key);
  EXPECT_TRUE(guests.contains(2));
}

TEST_F(Calls, AreToldOfANodeThatHangsOrIsCutOff) {
  call(1, pin());
  set(GuestStanding::admitted);
  EXPECT_EQ(prompted_within(1min), 0);
  is_node_paused = true;
  EXPECT_GT(prompted_within(5s), 0);
  is_node_paused = false;
  EXPECT_GT(prompted_within(1s), 0);
  EXPECT_EQ(prompted_within(1min), 0);
  status.out_of_touch = status.links_lost = 2;
  EXPECT_GT(prompted_within(2s), 0);
  run_for(4min);
  talk(0.2F);
  EXPECT_THAT(spoken, testing::Not(testing::IsEmpty())) << "the node's other guests still hear them";
}

TEST_F(Calls, AreNotHeardUntilTheyAreToldOfARecordingThatBeganOnHold) {
  call(1, pin());
  set(GuestStanding::admitted);
  board.set_on_hold(1, true);
  board.handle(now, api::GuestState{.number = 1, .standing = GuestStanding::admitted, .recorded = true});
  talk(0.2F);
  EXPECT_THAT(spoken, testing::IsEmpty());
  board.set_on_hold(1, false);
  EXPECT_EQ(prompted_within(kPacketTime), 1);
  board.change_codec(1, codec = LineCodec::pcma);
  EXPECT_EQ(prompted_within(1s), 2);
  talk(0.2F);
  EXPECT_EQ(spoken.size(), 51 * 960);
}

TEST_F(Calls, AndTheMeetingAreToldWhatAPausedBridgeHasLost) {
  call(1, pin());
  set(GuestStanding::admitted);
  talk(0.2F);
  board.note_loss(now, 1, kPacketTime);
  EXPECT_EQ(frames_lost, 0);
  now += 8s;
  EXPECT_GT(prompted_within(1s), 0);
  EXPECT_NEAR(frames_lost, 400, 1);
  EXPECT_TRUE(guests.at(1).microphone);
  board.note_loss(now, 1, kPacketTime);
  run_for(1s);
  EXPECT_FALSE(guests.at(1).microphone) << "a *6 may have been among what its socket had no room for";
}

TEST_F(Calls, DoNotVoteOnAQuestionThatWasAskedWhileTheirKeysWaited) {
  call(1, pin());
  api::GuestState state{1, PeerId{{1}}, GuestStanding::admitted};
  state.choices = 3;
  for (const Duration pause : {8000ms, 1000ms}) {
    ++state.question;
    board.handle(now, state);
    run_for(5s);
    now += pause;
    ++state.question;
    board.handle(now, state);
    press(1, "*72");
    EXPECT_EQ(voted_on, 0U);
    run_for(5s);
    press(1, "*72");
    EXPECT_EQ(std::exchange(voted_on, 0), state.question);
  }
  now += 8s;
  press(1, "*72");
  EXPECT_EQ(voted_on, state.question) << "it was open all along";
}

TEST_F(Calls, WhoseLineDiesInMidWordHaveThatCountedOnceButNotAPauseOrAHold) {
  call(1, pin());
  set(GuestStanding::admitted);
  talk(0.2F);
  talk(0);
  board.note_short_loss(1, 3);
  run_for(5s);
  talk(0.2F);
  run_for(200ms);
  board.set_on_hold(1, true);
  run_for(5s);
  EXPECT_EQ(frames_lost, 0);
  board.set_on_hold(1, false);
  run_for(10s);
  talk(0.2F);
  board.note_short_loss(1, 3);
  run_for(5s);
  EXPECT_EQ(frames_lost, 3 + 200);
  board.note_loss(now, 1, 5s);
  EXPECT_EQ(frames_lost, 3 + 250);
}

TEST_F(Calls, WhoseLineDiesInAPauseHaveThatCountedToo) {
  call(1, pin());
  set(GuestStanding::admitted);
  talk(0.2F);
  talk(0);
  const Instant heard_at = now;
  run_for(10s);
  board.lose_call(1, heard_at);
  board.end_call(1);
  EXPECT_GT(frames_lost, 0);
}

TEST_F(Calls, HaveTheTimeInWhichTheirNodeRestartedCountedAsMissedUnlessTheyAreMuted) {
  call(1, pin());
  set(GuestStanding::admitted);
  run_for(10s);
  for (const char* keys : {"", "*6"}) {
    press(1, keys);
    board.note_disconnected(now);
    run_for(1s);
    board.note_connected();
    set(GuestStanding::admitted);
    run_for(10s);
    EXPECT_EQ(frames_lost, 50) << keys;
  }
}

TEST_F(Calls, WhoWereInAreBroughtBackBeforeThoseWhoWereHolding) {
  call(1, pin());
  call(2, pin(), "+15550100222");
  const api::GuestState seated{2, PeerId{{2}}, GuestStanding::admitted};
  board.handle(now, seated);
  set(GuestStanding::no_room);
  board.note_disconnected(now);
  guests.clear();
  board.note_connected();
  run_for(3s);
  EXPECT_THAT(guests, testing::ElementsAre(testing::Key(2)));
  board.handle(now, seated);
  run_for(kPacketTime);
  EXPECT_THAT(guests, testing::SizeIs(2));
}

TEST_F(Calls, ThatEndWhileTheBridgeIsHeldUpWereLastHeardBeforeThat) {
  for (const CallId id : {1, 2, 3}) call(id, pin(), fmt::format("+1555010011{}", id));
  const Instant paused_at = now - kPacketTime;
  const Instant woke_at = now += 45s;
  board.note_goodbye(now, 1);
  board.end_call(1);
  run_for(5s);
  board.lose_call(2, woke_at);
  board.end_call(2);
  board.note_goodbye(now, 3);
  board.end_call(3);
  EXPECT_THAT(last_heard, testing::ElementsAre(testing::Pair(1, paused_at), testing::Pair(2, paused_at)));
  EXPECT_FALSE(guests.contains(3));
}

TEST_F(Calls, HaveWhatTheirLineLostCountedAsMissed) {
  call(1, pin());
  board.note_loss(now, 1, 8s);
  EXPECT_EQ(frames_lost, 0) << "nobody would have heard it";
  set(GuestStanding::admitted);
  talk(0.2F);
  board.note_loss(now, 1, 8s);
  run_for(1s);
  EXPECT_EQ(frames_lost, 400);
}

TEST(MaskedName, NeverShowsMoreThanHalfOfANumber) {
  EXPECT_EQ(masked_name("+15550100789"), "Tel. *789");
  EXPECT_EQ(masked_name("204"), "Tel. *4");
  EXPECT_EQ(masked_name("anonymous\x1b"), "Tel. *");
}

}  // namespace
}  // namespace tidemesh::phone
