#include "overview/diagnosis.h"

#include <gtest/gtest.h>

namespace tidemesh::overview {
namespace {

struct Viewer {
  // Eight cameras, of which the first few are in that state and miss so many of their 15 frames.
  Diagnosis watch(Duration span, uint32_t flawed, uint16_t missed, const Circumstances& around = {},
                  StreamState state = StreamState::playing) {
    playback.streams.clear();
    for (uint32_t source = 1; source <= 8; ++source) {
      const uint16_t lost = source <= flawed ? missed : 0;
      playback.streams.push_back({ShortId{source}, false, source <= flawed ? state : StreamState::playing,
                                  static_cast<uint16_t>(15 - lost), lost});
    }
    return go_on(span, around);
  }
  Diagnosis go_on(Duration span, const Circumstances& around = {}) {
    for (const Instant until = now + span; now < until;) examiner.add(now += 500ms, playback, around);
    return examiner.diagnosis(ShortId{99});
  }

  Examiner examiner{false};
  Playback playback{};
  Instant now{};
};

TEST(Examiners, NameNobodyForHiccups) {
  Viewer viewer;
  for (int round = 0; round < 20; ++round) {
    EXPECT_FALSE(viewer.watch(4s, 0, 0).trouble);
    EXPECT_FALSE(viewer.watch(1s, 8, 10).trouble);
  }
}

TEST(Examiners, NameLastingTroubleSoonAndDropItSoonAfterItsEnd) {
  Viewer viewer;
  viewer.watch(4s, 0, 0);
  const Case trouble = viewer.watch(1500ms, 8, 6).trouble.value();
  EXPECT_EQ(trouble.video_lost, 40);
  EXPECT_EQ(trouble.speech_lost, 0);
  EXPECT_EQ(trouble.cause, Trouble::network);
  EXPECT_FALSE(viewer.watch(3s, 0, 0).trouble);
}

TEST(Examiners, NameNobodyWhoPlaysWellInBadCircumstances) {
  EXPECT_FALSE(
      Viewer{}.watch(10s, 0, 0, {.is_busy = true, .is_far = true, .has_short_downlink = true}).trouble);
}

TEST(Examiners, TellAFullHostFromAThinDownload) {
  const auto cause = [](bool is_guest, const Circumstances& around) {
    return Viewer{Examiner{is_guest}}.watch(2s, 4, 15, around, StreamState::shed).trouble.value().cause;
  };
  EXPECT_EQ(cause(true, {}), Trouble::no_host);
  EXPECT_EQ(cause(false, {}), Trouble::shortage);
  EXPECT_EQ(cause(true, {.has_short_downlink = true}), Trouble::download);
}

TEST(Examiners, DoNotTakeASlowPlayerForADistantOne) {
  Viewer viewer;
  EXPECT_EQ(viewer.watch(2s, 8, 15, {}, StreamState::too_far).trouble.value().cause, Trouble::too_far);
  viewer.playback.lag_ms = 300;
  EXPECT_EQ(viewer.go_on(2s).trouble.value().cause, Trouble::computer);
}

TEST(Examiners, SuspectTheOneSourceThatComesBadly) {
  const Diagnosis diagnosis = Viewer{}.watch(2s, 1, 8);
  EXPECT_FALSE(diagnosis.trouble);
  EXPECT_EQ(diagnosis.suspect, ShortId{1});
  EXPECT_EQ(Viewer{}.watch(2s, 6, 8).suspect, ShortId{});
}

TEST(Examiners, NoticeAFrozenPictureButWaitForANewOne) {
  Viewer viewer{.playback = {.streams = {{ShortId{1}, false, StreamState::connecting}}}};
  EXPECT_FALSE(viewer.go_on(6s).trouble);
  viewer.playback.streams[0].played = 15;
  viewer.go_on(1s);
  viewer.playback.streams[0].played = 0;
  EXPECT_EQ(viewer.go_on(2500ms).trouble.value().video_lost, 100);
}

}  // namespace
}  // namespace tidemesh::overview
