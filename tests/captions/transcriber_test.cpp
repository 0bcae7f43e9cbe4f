#include "captions/transcriber.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "captions/lines.h"
#include "sound/tones.h"

namespace tidemesh::captions {
namespace {

using testing::Contains;
using testing::ElementsAre;

// In virtual time, with a node at which Ada says a word each 2 s.
class ATranscriber : public testing::Test {
 protected:
  ATranscriber() {
    const nlohmann::json state{{"people", nlohmann::json::array()},
                               {"standing", "admitted"},
                               {"captioner", PeerId{{9}}.to_string()}};
    unread = {api::Welcome{.id = PeerId{{9}}, .deadline = 150ms}, api::MeetingState{state.dump()}};
  }
  void answer(const api::Request& request) {
    if (std::holds_alternative<api::GetStatus>(request)) unread.emplace_back(status);
    if (std::holds_alternative<api::GetUnknownSpeech>(request) && now >= unknown_from + 3s)
      unread.emplace_back(api::UnknownSpeech{.spans = {{ada, unknown_from, now, is_alone}}});
    const auto* act = std::get_if<api::Act>(&request);
    if (act == nullptr) return;
    if (refusal.empty()) saved.push_back(nlohmann::json::parse(act->json)["text"]);
    unread.push_back(refusal.empty() ? api::Notice{api::Done{}}
                                     : api::Refused{api::type_of(request), refusal});
  }
  void step() {
    now += 20ms;
    if (is_paused) return;
    for (const api::Notice& notice : is_node_paused ? std::vector<api::Notice>{} : std::exchange(unread, {}))
      transcriber.take_turn(now, notice);
    transcriber.take_turn(now, std::nullopt);
  }
  void say_words(int count, bool arrive = true) {
    for (int frame = 0; frame < 100 * count; ++frame, step()) {
      if (!arrive || frame % 100 < 50) continue;
      const Bytes packet = encoder.encode(tone.next(960));
      unread.emplace_back(api::Frame{{ada, speech, 0, {.codec = Codec::opus}, now, now + 1s, packet}, now});
    }
  }
  // The engine's threads run in real time, so this goes nearly as slowly.
  std::vector<std::string> finish() {
    transcriber.stop_listening();
    for (const Instant end = now + 1min; !transcriber.is_done() && now < end; step())
      std::this_thread::sleep_for(5ms);
    return saved;
  }

  const PeerId ada{{1}};
  const StreamId speech = stream_of(RunTag{2}, Track::speech);
  sound::Tone tone{500, 0.3F, sound::kFullRate};
  sound::Encoder encoder{{}};
  Instant now{100s};
  Status status{.joined = true, .links = 1};
  std::vector<api::Notice> unread;
  Instant unknown_from = now + 1h;
  bool is_alone = false;
  bool is_paused = false;
  bool is_node_paused = false;
  std::string refusal;
  std::string words = "word";
  std::vector<std::string> saved;
  Transcriber transcriber{now,
                          [this](ByteView) { return words; },
                          {.tell_node = [this](const api::Request& request) { answer(request); },
                           .report = [](const std::string&) {},
                           .warn = [](const std::string&) {}}};
};

TEST_F(ATranscriber, LosesNothingToItsOwnPauseToANodeThatCatchesUpOrToCtrlC) {
  say_words(1);
  is_paused = true;
  say_words(6);
  is_paused = false;
  refusal = "this node is still catching up with the meeting; try again in a moment";
  say_words(2);
  refusal.clear();
  EXPECT_EQ(finish(), std::vector<std::string>(9, "word"));
  EXPECT_TRUE(transcriber.is_whole());
}

TEST_F(ATranscriber, LosesNothingOfAFarPartnerWhenTheDeadlineGrows) {
  const nlohmann::json far{{"id", ada.to_string()}, {"name", "Ada"}, {"extension_ms", 800}};
  const nlohmann::json state{{"people", nlohmann::json::array({far})},
                             {"standing", "admitted"},
                             {"captioner", PeerId{{9}}.to_string()}};
  unread.emplace_back(api::MeetingState{state.dump()});
  say_words(1, false);
  const FrameInfo info{.codec = Codec::opus, .capture_lead = 840ms};
  for (int frame = 0; frame < 250; ++frame, step()) {
    if (frame == 50) status.deadline = 2s;
    unread.emplace_back(
        api::Frame{{ada, speech, 0, info, now, now + 1s, encoder.encode(tone.next(960))}, now});
  }
  EXPECT_THAT(finish(), testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each("word")));
  EXPECT_TRUE(transcriber.is_whole());
}

TEST_F(ATranscriber, MarksTheTimeInWhichItsNodeHung) {
  say_words(1);
  is_node_paused = true;
  say_words(6, false);
  is_node_paused = false;
  say_words(1);
  EXPECT_THAT(finish(), testing::UnorderedElementsAre("word", "[… 13 s]", "word"));
  EXPECT_FALSE(transcriber.is_whole());
}

TEST_F(ATranscriber, MarksACutAndSpeechThatWasMissed) {
  say_words(1);
  unread.emplace_back(MissedFrames{ada, speech, 1, 250});
  status = {.joined = true, .out_of_touch = 1, .links_lost = 1};
  say_words(5, false);
  EXPECT_THAT(finish(), testing::AllOf(Contains("[… 5 s]"), Contains(testing::Truly(is_gap_mark)).Times(2)));
}

TEST_F(ATranscriber, MarksTheTimeInWhichSomeMembersWereBeyondACut) {
  say_words(1);
  status = {.joined = true, .links = 1, .out_of_touch = 2, .links_lost = 1};
  unknown_from = now;
  say_words(5, false);
  status.out_of_touch = 0;
  unknown_from = now + 1h;
  say_words(2, false);
  EXPECT_THAT(finish(), testing::UnorderedElementsAre("word", "[…? 10 s]"));
  EXPECT_TRUE(transcriber.is_in_doubt());
  EXPECT_TRUE(transcriber.is_whole());
}

TEST_F(ATranscriber, MarksNothingForAListenerWhoFallsSilentAlone) {
  status = {.joined = true, .links = 1, .out_of_touch = 1, .links_lost = 1};
  std::tie(unknown_from, is_alone) = std::pair{now, true};
  say_words(5, false);
  EXPECT_THAT(finish(), testing::IsEmpty());
  EXPECT_FALSE(transcriber.is_in_doubt());
}

TEST_F(ATranscriber, MarksVoicesThatMayBeHeldBack) {
  say_words(1, false);
  ++status.voices_capped;
  say_words(1, false);
  EXPECT_THAT(finish(), ElementsAre("[… 1 s]"));
  EXPECT_FALSE(transcriber.is_whole());
}

TEST_F(ATranscriber, MarksNothingForBeingTheFirstToCome) {
  status = {};
  say_words(5, false);
  status = {.joined = true, .links = 1};
  say_words(1);
  EXPECT_THAT(finish(), ElementsAre("word"));
}

TEST_F(ATranscriber, OnlyWarnsIfTheTalkGoesOnAtItsNodeAndTheOthersStayAway) {
  status = {.joined = true, .out_of_touch = 1};
  say_words(8);
  EXPECT_EQ(finish(), std::vector<std::string>(8, "word"));
  EXPECT_FALSE(transcriber.is_whole());
}

TEST_F(ATranscriber, MarksWhatItCutsOff) {
  words = std::string(1000, 'a');
  say_words(1);
  EXPECT_THAT(finish(), Contains("[…]"));
}

TEST(ATypedLine, MayBeInAWindowsCodePage) {
  const TypedLine line = parse_typed_line("Jos\xe9\t\x93\xbfQu\xe9?\x94 s\xc3\xad\r");
  EXPECT_EQ(line.speaker, "José");
  EXPECT_THAT(line.captions, ElementsAre("“¿Qué?” sí"));
  EXPECT_EQ(parse_typed_line("\xef\xbb\xbfJo\tYes").speaker, "Jo");
}

}  // namespace
}  // namespace tidemesh::captions
