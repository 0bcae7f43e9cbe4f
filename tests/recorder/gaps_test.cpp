#include "recorder/gaps.h"

#include <gtest/gtest.h>

namespace tidemesh::recorder {
namespace {

const PeerId kAda{{1}};
const PeerId kBo{{2}};
const StreamId kSpeech = stream_of(RunTag{2}, Track::speech);
const Losses kAdasSpeech{{kAda, Loss::missed_speech}};

Losses after_missing_one_in(FrameNumber so_many) {
  Gaps gaps;
  for (FrameNumber number = 0; number < 10'000; ++number) {
    if (number % so_many == 0) gaps.note_missed({kAda, kSpeech, number, number});
    if (number % so_many != 0) gaps.note_played({.source = kAda, .stream = kSpeech, .number = number});
  }
  return gaps.take();
}

TEST(Gaps, SpeechThatIsMissedAtOnceOrOftenIsToldOfButNotTheOddPacket) {
  Gaps gaps;
  gaps.note_missed({kAda, kSpeech, 100, 124});
  EXPECT_EQ(gaps.take(), kAdasSpeech);
  EXPECT_EQ(after_missing_one_in(10), kAdasSpeech);
  EXPECT_EQ(after_missing_one_in(50), Losses{});
}

TEST(Gaps, MissedSpeechIsWeighedByTheLengthOfItsPackets) {
  const PlayFrame of_120_ms{
      .source = kAda, .stream = kSpeech, .info = {.codec = Codec::opus}, .data = {0x19}};
  for (const bool is_first : {false, true}) {
    Gaps gaps;
    if (!is_first) gaps.note_played(of_120_ms);
    gaps.note_missed({kAda, kSpeech, 1, 10});
    if (is_first) gaps.note_played(of_120_ms);
    gaps.take_turn({});
    const Losses losses = gaps.take();
    ASSERT_EQ(losses, kAdasSpeech);
    EXPECT_EQ(losses.begin()->to - losses.begin()->from, 1200ms);
  }
  Gaps gaps;
  gaps.note_played(of_120_ms);
  gaps.note_missed({kAda, kSpeech, 1, 2});
  EXPECT_EQ(gaps.take(), Losses{});
  const StreamStatus stream{.source = kAda, .track = Track::speech, .frames_overdue = 5};
  gaps.note_status({.joined = true, .links = 1, .streams = {stream}}, {});
  EXPECT_EQ(gaps.take(), kAdasSpeech);
}

TEST(Gaps, SoIsAStreamThatHasStoppedIfTheRecorderWantsIt) {
  Gaps gaps;
  const Status status{.joined = true,
                      .links = 1,
                      .streams = {{kAda, Track::speech, StreamState::unreachable},
                                  {kAda, Track::video, StreamState::shed},
                                  {kAda, Track::thumbnail, StreamState::playing},
                                  {kBo, Track::speech, StreamState::playing},
                                  {kBo, Track::video, StreamState::shed}}};
  gaps.note_status(status, {kAda});
  EXPECT_EQ(gaps.take(), Losses{});
  gaps.note_status(status, {kAda});
  EXPECT_EQ(gaps.take(), (Losses{{kAda, Loss::missed_speech}, {kAda, Loss::missed_video}}));
}

TEST(Gaps, SoIsOneThatComesTooLate) {
  Gaps gaps;
  for (int times = 0; times < 2; ++times)
    gaps.note_status({.joined = true, .links = 1, .streams = {{kAda, Track::speech, StreamState::too_far}}},
                     {});
  EXPECT_EQ(gaps.take(), kAdasSpeech);
}

TEST(Gaps, SoAreMembersWhoHaveFallenSilent) {
  Gaps gaps;
  for (int times = 0; times < 2; ++times)
    gaps.note_status({.joined = true, .links = 1, .out_of_touch = 1}, {});
  EXPECT_EQ(gaps.take(), (Losses{{PeerId{}, Loss::out_of_touch}}));
}

TEST(Gaps, SoIsANodeThatIsNotLetIn) {
  Gaps gaps;
  gaps.note_standing(true);
  EXPECT_EQ(gaps.take(), Losses{});
  gaps.note_standing(false);
  EXPECT_EQ(gaps.take(), (Losses{{PeerId{}, Loss::out_of_meeting}}));
}

TEST(Gaps, ANodeThatHasJustStartedHasASecondToComeIn) {
  for (const bool comes_in : {true, false}) {
    Gaps gaps;
    gaps.note_standing(false);
    gaps.note_status({.joined = true, .links = 1}, {});
    gaps.note_standing(comes_in);
    gaps.note_status({.joined = true, .links = 1}, {});
    EXPECT_EQ(gaps.take().empty(), comes_in);
  }
}

TEST(Gaps, SpeechThatWasSentAndNeverCameIsToldOf) {
  Gaps gaps;
  const StreamStatus stream{.source = kAda, .track = Track::speech, .frames_overdue = 20};
  gaps.note_status({.joined = true, .links = 1, .streams = {stream}}, {});
  EXPECT_EQ(gaps.take(), kAdasSpeech);
}

TEST(Gaps, SoIsANodeThatIsCutOffButNotAHostWhoWaitsAlone) {
  Gaps gaps;
  for (int times = 0; times < 2; ++times) gaps.note_status({.joined = true}, {});
  EXPECT_EQ(gaps.take(), Losses{});
  for (int times = 0; times < 2; ++times) gaps.note_status({.joined = false}, {});
  EXPECT_EQ(gaps.take(), (Losses{{PeerId{}, Loss::out_of_meeting}}));
}

TEST(Gaps, NorAMemberWhomAllTheOthersHaveLeft) {
  Gaps gaps;
  gaps.note_status({.joined = true, .members = 3, .links = 2}, {});
  for (int times = 0; times < 2; ++times) gaps.note_status({.joined = false, .members = 1}, {});
  EXPECT_EQ(gaps.take(), Losses{});
}

TEST(Gaps, ALinkThatIsLostIsToldOfThoughItIsBackButNotOneFromBeforeTheRecording) {
  Gaps gaps;
  for (int times = 0; times < 2; ++times) gaps.note_status({.joined = true, .links = 2, .links_lost = 3}, {});
  EXPECT_EQ(gaps.take(), Losses{});
  gaps.note_status({.joined = true, .links = 2, .links_lost = 4}, {});
  EXPECT_EQ(gaps.take(), (Losses{{PeerId{}, Loss::out_of_touch}}));
}

TEST(Gaps, AHostIsCutOffIfItStillListsThoseWhomItHasLost) {
  for (const size_t listed : {1, 3}) {
    Gaps gaps;
    gaps.note_status({.joined = true, .members = 3, .links = 2}, {});
    for (int times = 0; times < 2; ++times)
      gaps.note_status({.joined = true, .members = listed, .out_of_touch = listed - 1}, {});
    EXPECT_EQ(gaps.take().empty(), listed == 1);
  }
}

TEST(Gaps, VoicesThatMayBeHeldBackAreToldOf) {
  Gaps gaps;
  for (int times = 0; times < 2; ++times) gaps.note_status({.joined = true, .voices_capped = 7}, {});
  EXPECT_EQ(gaps.take(), Losses{});
  gaps.note_status({.joined = true, .voices_capped = 8}, {});
  EXPECT_EQ(gaps.take(), (Losses{{PeerId{}, Loss::many_voices}}));
}

TEST(TheReportOfLosses, SaysWhenEachWasThoughItWarnsOnlyOnce) {
  LossReport report;
  EXPECT_EQ(report.times(), "");
  EXPECT_TRUE(report.note({}, "", Loss::node_silent, 5s, 6s));
  for (Duration to = 55min; to < 65min; to += 1s)
    EXPECT_FALSE(report.note({}, "", Loss::node_silent, 55min, to));
  EXPECT_TRUE(report.note(kAda, "Ada", Loss::missed_speech, -1s, 20s));
  EXPECT_TRUE(report.lines().at(0).starts_with("at 0:05-0:07, 55:00-1:05:00: the node"));
  EXPECT_EQ(report.times(), "0:00-0:21, 55:00-1:05:00");
}

TEST(TheReportOfLosses, KeepsADoubtAndTheCameraOfOneWhoFellSilentApartFromLosses) {
  LossReport report;
  report.note({}, "", Loss::out_of_touch, 60s, 80s);
  report.note(kAda, "Ada", Loss::no_pictures, 52s, 80s);
  report.excuse_camera(kAda, 60s, 80s);
  EXPECT_EQ(report.times(), "");
  EXPECT_EQ(report.doubts(), "1:00-1:21");
  report.note(kAda, "Ada", Loss::missed_speech, 60s, 61s);
  report.note(kAda, "Ada", Loss::frozen, 5s, 6s);
  report.excuse_camera(kAda, 60s, 80s);
  EXPECT_EQ(report.times(), "0:05-0:07, 1:00-1:02");
}

class SilentCamera : public testing::Test {
 protected:
  SilentCamera() { gaps.note_scene(scene); }
  void play(Track track, FrameInfo info, Bytes data = {}) {
    gaps.note_played({.source = kAda, .stream = stream_of(RunTag{2}, track), .info = info, .data = data});
  }
  void picture() { play(Track::video, {.codec = Codec::h264}); }
  Losses after_seconds(int seconds) {
    for (; seconds > 0; --seconds) gaps.note_status(status, {kAda, kBo});
    return gaps.take();
  }

  const Losses told{{kAda, Loss::no_pictures}};
  const Scene scene{.subjects = {{kBo, true}, {kAda}}};  // Bo's screen never sends anything
  Status status{.joined = true, .members = 3, .links = 2};
  Gaps gaps;
};

TEST_F(SilentCamera, IsToldOfThoughItsOwnerSpeaksAndSharesAScreen) {
  picture();
  EXPECT_EQ(after_seconds(3), Losses{});
  play(Track::speech, {.codec = Codec::opus});
  play(Track::video, {}, {'T', 'M', 'S', '1'});
  gaps.note_scene(scene);
  EXPECT_EQ(after_seconds(1), told);
}

TEST_F(SilentCamera, HasLongerForItsFirstPicture) {
  EXPECT_EQ(after_seconds(10), Losses{});
  EXPECT_EQ(after_seconds(1), told);
}

TEST_F(SilentCamera, IsNotToldOfForShortGapsOrOnceItIsOff) {
  for (int times = 0; times < 20; ++times) {
    picture();
    EXPECT_EQ(after_seconds(3), Losses{});
  }
  gaps.note_scene({});
  picture();
  EXPECT_EQ(after_seconds(60), Losses{});
  gaps.note_scene(scene);
  EXPECT_EQ(after_seconds(10), Losses{});
}

TEST_F(SilentCamera, IsNotBlamedForWhatThisNodeCannotFetch) {
  picture();
  status.streams = {{kAda, Track::video, StreamState::shed}};
  EXPECT_EQ(after_seconds(20), (Losses{{kAda, Loss::missed_video}}));
  status = {.joined = true, .members = 3, .out_of_touch = 2};
  EXPECT_EQ(after_seconds(20), (Losses{{PeerId{}, Loss::out_of_meeting}}));
}

}  // namespace
}  // namespace tidemesh::recorder
