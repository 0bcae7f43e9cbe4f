// A camera and a viewer are one pair, in whichever size it is watched.

#include <gmock/gmock.h>

#include "judge/flawless_call.h"
#include "judge/judge.h"

namespace tidemesh::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr PeerIndex kSource = 1;
constexpr PeerIndex kViewer = 5;

class TwoSizes : public testing::Test, public FlawlessCall {
 protected:
  // Only the viewer gets the thumbnail, and it gets both sizes until a test says otherwise.
  TwoSizes() {
    record.cast.cameras[*record.cast.peers[kSource].camera].thumbnail = Rate::from_kbps(60);
    std::vector<SentFrame>& sent = record.peers[kSource].sent;
    for (SentFrame frame : std::vector{sent}) {
      frame.stream = stream(kSource, Track::thumbnail);
      sent.push_back(frame);
      record.peers[kViewer].played.push_back({frame.at + kDelay, frame.stream, *frame.number, frame.hash});
    }
  }

  void watch(Duration at, Track size) {
    WatchChange change{at, false, {0, 1, 2}};
    if (size == Track::thumbnail) change.small = {kSource};
    record.peers[kViewer].watches.push_back(change);
  }

  // The viewer asks for the thumbnail at 20 s.
  Verdict change_size(Duration video_ends, Duration thumbnail_begins) {
    watch(20s, Track::thumbnail);
    miss(kViewer, kSource, {video_ends});
    miss(kViewer, kSource, {0s, thumbnail_begins}, Track::thumbnail);
    return judge(record, 1);
  }
};

TEST_F(TwoSizes, JoiningEndsWithTheSizeThatIsAskedFor) {
  record.peers[kViewer].runs = {{20s}};
  record.peers[kViewer].watches.clear();
  watch(20s, Track::video);
  miss(kViewer, kSource, {});
  EXPECT_EQ(judge(record, 1).figures["join_s"], 1000);
  watch(22s, Track::thumbnail);
  EXPECT_EQ(judge(record, 1).figures["join_s"], 2);
}

TEST_F(TwoSizes, EitherWillDoInTheSecondAfterAChange) {
  const Verdict verdict = change_size(20600ms, 20600ms);
  EXPECT_THAT(verdict.broken_promises, IsEmpty());
  EXPECT_EQ(verdict.figures["on_time"], 1);
}

TEST_F(TwoSizes, ButAGapBetweenThemIsMissed) {
  const Verdict verdict = change_size(20s, 20800ms);
  EXPECT_THAT(verdict.broken_promises, ElementsAre(HasSubstr("starved pair")));
  EXPECT_GE(verdict.figures["freeze_ms"], 800);
}

TEST_F(TwoSizes, AndSoIsANewSizeThatTakesLonger) { EXPECT_LT(change_size(22s, 22s).figures["on_time"], 1); }

TEST_F(TwoSizes, TheirFramesAreCountedTogether) {
  watch(20s, Track::thumbnail);
  record.peers[kViewer].watches.push_back({30s, false, {0, 2}});
  miss(kViewer, kSource, {15s, 16s});
  EXPECT_THAT(judge(record, 1).broken_promises, ElementsAre(HasSubstr("starved pair")));
}

TEST_F(TwoSizes, AGoodThumbnailDoesNotHideABadLargeTile) {
  watch(12s, Track::thumbnail);
  miss(kViewer, kSource, {11s, 11200ms});
  const Verdict verdict = judge(record, 1);
  EXPECT_EQ(verdict.figures["served_pairs"], 1);
  EXPECT_LT(verdict.figures["large_served_pairs"], 1);
}

TEST_F(TwoSizes, ABadThumbnailDoesNotCountAgainstALargeTile) {
  watch(20s, Track::thumbnail);
  miss(kViewer, kSource, {25s}, Track::thumbnail);
  const Verdict verdict = judge(record, 1);
  EXPECT_LT(verdict.figures["served_pairs"], 1);
  EXPECT_EQ(verdict.figures["large_served_pairs"], 1);
}

TEST_F(TwoSizes, AThumbnailIsNotServedWhileItsCameraIsCut) {
  watch(6s, Track::thumbnail);
  record.peers[kSource].targets.front().rate = Rate::from_kbps(200);
  EXPECT_EQ(judge(record, 1).detail.by_source[kSource].served.good, 0u);
}

}  // namespace
}  // namespace tidemesh::lab
