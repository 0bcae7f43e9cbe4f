// Each test spoils a flawless call in one way, and sees that breach caught and no other.

#include <gmock/gmock.h>

#include "judge/flawless_call.h"
#include "judge/judge.h"

namespace tidemesh::lab {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

class Promises : public testing::Test, public FlawlessCall {
 protected:
  Verdict expect_only(const std::string& breach, const std::string& words) {
    Verdict verdict = judge(record, 2);
    EXPECT_THAT(verdict.broken_promises, AllOf(Each(HasSubstr(breach)), Contains(HasSubstr(words))));
    EXPECT_EQ(verdict.exit_code(), 1);
    return verdict;
  }

  void expect_kept() {
    const Verdict verdict = judge(record, 2);
    EXPECT_THAT(verdict.broken_promises, IsEmpty());
    EXPECT_EQ(verdict.exit_code(), 0);
  }

  void lower_uplink(PeerIndex peer, Duration at, bool told) {
    LinkSpec link = record.cast.peers[peer].link;
    const Rate old_cap = std::exchange(link.up, link.up * 0.25);
    record.peers[peer].links.push_back({at, link, told ? link.up : old_cap});
    record.faults.push_back({FaultKind::set, {at}, {peer}});
  }

  void go_quiet(PeerIndex peer, Duration at) {
    record.peers[peer].offered.slots.resize(at / OfferedBytes::kSlot);
  }
};

TEST_F(Promises, AFlawlessCallKeepsThemAll) { expect_kept(); }

TEST_F(Promises, AFlippedByteIsCaughtEvenInWarmUp) {
  Bytes data(kFrameBytes, 7);
  const uint64_t sound = frame_hash({}, {}, data);
  data[1234] ^= 1;
  played(5, 1, 7s)->hash ^= sound ^ frame_hash({}, {}, data);
  EXPECT_EQ(expect_only("promise 1", "at 7.050 s, home-").figures["wrong_frames"], 1);
}

TEST_F(Promises, AFrameThatNobodySentIsCaught) {
  record.peers[5].played.push_back({50s, StreamId{999}, 1, 1});
  expect_only("promise 1", "nobody sent");
}

TEST_F(Promises, TwoSwappedFramesAreCaught) {
  const auto first = played(5, 1, 20s);
  const auto second = played(5, 1, 20s + kFrameInterval);
  record.peers[5].missed.push_back({first->at, first->stream, first->number, first->number});
  std::swap(*first, *second);
  std::swap(first->at, second->at);
  EXPECT_EQ(expect_only("out of order", "which was sent later").figures["misordered_frames"], 1);
}

TEST_F(Promises, ARepeatedFrameIsCaught) {
  const auto frame = played(5, 1, 20s);
  record.peers[5].played.insert(frame, PlayedFrame{*frame});
  EXPECT_EQ(expect_only("out of order", "twice").figures["misordered_frames"], 1);
}

TEST_F(Promises, ARestartDoesNotExcuseARepeat) {
  const auto frame = played(5, 1, 20s);
  record.peers[5].runs = {{0s, frame->at + 1ms}, {frame->at + 2ms}};
  record.peers[5].played.insert(frame + 1, {frame->at + 3ms, frame->stream, frame->number, frame->hash});
  expect_only("out of order", "twice");
}

TEST_F(Promises, AFrameAtItsDeadlineIsOnTimeAndOneMillisecondLaterIsNot) {
  miss(5, 1, {20s + 1ms, 21s - 800ms});
  played(5, 1, 20s)->at = 20s + 150ms;
  expect_kept();
  played(5, 1, 20s)->at += 1ms;
  EXPECT_EQ(expect_only("late", "1.000 ms after its deadline").figures["late_frames"], 1);
}

TEST_F(Promises, AFarPartnersFrameIsHeldToTheDeadlineWithWhichItsPairIsLabelled) {
  record.cast.peers[5].extension = 10ms;
  record.cast.peers[1].extension = 20ms;
  miss(5, 1, {20s + 1ms, 21s - 800ms});
  played(5, 1, 20s)->at = 20s + 180ms;
  expect_kept();
  played(5, 1, 20s)->at += 1ms;
  expect_only("late", "1.000 ms after its deadline");
}

TEST_F(Promises, NoLopsidedLastMileExcusesALateFrame) {
  record.cast.peers[5].link.asymmetry = 40ms;
  miss(5, 1, {20s + 1ms, 21s - 800ms});
  played(5, 1, 20s)->at = 20s + 151ms;
  expect_only("late", "1.000 ms after its deadline");
}

TEST_F(Promises, AMissIsAllowedOnlyIfItIsReported) {
  miss(5, 1, {20s, 20s + 1ms});
  expect_kept();
  record.peers[5].missed.clear();
  EXPECT_EQ(expect_only("unreported", "no word of frame 375").figures["unreported_misses"], 1);
}

TEST_F(Promises, FramesSkippedBetweenTwoWatchesNeedNoReport) {
  record.peers[5].watches = {{0s, true}, {20s, false, {0, 2}}, {30s, true}};
  miss(5, 1, {20s - 150ms, 31s});
  record.peers[5].missed.clear();
  expect_kept();
}

TEST_F(Promises, OneStarvedPairIsCaught) {
  miss(5, 1, {20s, 20s + 19 * kFrameInterval});  // of 997
  expect_kept();
  miss(5, 1, {30s, 30s + 1ms});
  expect_only("starved pair", "97.99% of 997 frames");
}

TEST_F(Promises, StarvedSpeechIsCaught) {
  miss(5, 0, {20s, 21s}, Track::speech);
  expect_only("starved pair", "speech");
}

TEST_F(Promises, GraceExcusesMissesButSlowRecoveryIsCaught) {
  record.faults.push_back({FaultKind::move, {20s}, {9}});
  for (PeerIndex receiver = 3; receiver < 10; ++receiver) miss(receiver, 1, {20s, 22s});
  expect_kept();
  for (PeerIndex receiver = 3; receiver < 10; ++receiver) miss(receiver, 1, {22s, 22s + 300ms});
  const Verdict verdict = expect_only("slow recovery", "at 22.000 s");
  EXPECT_EQ(verdict.figures["recovery_s"], 2.3);
}

TEST_F(Promises, OneSecondOverTheCapIsCaughtWhereverItBegins) {
  // At the cap from 20.5 to 21.5 s, so that no whole second of the clock comes near it.
  auto& slots = record.peers[5].offered.slots;
  for (Duration at = 20500ms; at < 21500ms; at += OfferedBytes::kSlot) slots[at / OfferedBytes::kSlot] *= 2;
  expect_kept();
  record.peers[5].offered.add(21s, 1);
  EXPECT_EQ(expect_only("over cap", "at 20.500 s").figures["cap_breaches"], 1);
}

TEST_F(Promises, AToldCapBindsAfterOneSecond) {
  lower_uplink(5, 20s, true);
  go_quiet(5, 22s);
  expect_only("over cap", "at 21.000 s");
  go_quiet(5, 21s);
  expect_kept();
}

TEST_F(Promises, AnUntoldCapBindsAfterTenSeconds) {
  lower_uplink(5, 20s, false);
  go_quiet(5, 31s);
  expect_only("over cap", "at 30.000 s");
  go_quiet(5, 30s);
  expect_kept();
}

TEST_F(Promises, ADriftingRateIsCaught) {
  for (int second = 6; second < 50; ++second) {
    record.peers[1].targets.push_back({1s * second, Rate::from_kbps(400 - 1.2 * second)});
  }
  expect_only("unsteady rate", "from 15.0 to 50.0 s");
}

TEST_F(Promises, ARateMayMoveForTenSecondsAfterAChange) {
  record.faults.push_back({FaultKind::flood, {20s}, {9}});
  record.peers[1].targets.push_back({29s, Rate::from_kbps(200)});
  expect_kept();
  EXPECT_EQ(judge(record, 2).figures["settle_s"], 9);
}

TEST_F(Promises, ASlowHostVoidsTheTimingButNotAWrongFrame) {
  record.lag.add(11ms);
  miss(5, 1, {20s, 30s});
  EXPECT_EQ(judge(record, 2).exit_code(), 3);
  played(6, 1, 20s)->hash ^= 1;
  EXPECT_EQ(judge(record, 2).exit_code(), 1);
}

TEST_F(Promises, ASitesLineCapsTheSumOfItsPeersOnceTheyHaveHadTimeToFindIt) {
  record.cast.sites = {{4, 5, 6}};
  for (const PeerIndex peer : record.cast.sites[0]) record.cast.peers[peer].site = 0;
  expect_only("over cap", "the site of home-1 offered 12000 kbit");
  go_quiet(6, 10s);
  expect_kept();
}

TEST_F(Promises, ACapThatIsANumberBindsFromTheStart) {
  record.cast.peers[4].cap = Cap::fixed;
  record.cast.peers[4].fixed_cap = Rate::from_kbps(3'000);
  go_quiet(4, 2s);
  expect_only("over cap", "over its cap of 3000");
}

}  // namespace
}  // namespace tidemesh::lab
