#include "playout/playout.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace tidemesh {
namespace {

constexpr Duration kDeadline = 150ms;
constexpr Duration kInterval = 30ms;
constexpr Instant kStart{10s};
constexpr StreamId kCamera = stream_of(RunTag{7}, Track::video);
constexpr StreamId kRestarted = stream_of(RunTag{3}, Track::video);

class PlayoutTest : public testing::Test {
 protected:
  static PlayFrame frame(StreamId stream, FrameNumber number, Duration sent) {
    return {
        .stream = stream, .number = number, .sent_at = kStart + sent, .play_by = kStart + sent + kDeadline};
  }
  // Frame n of the camera is sent at n intervals.
  void arrive(FrameNumber number, Duration at) { arrive(frame(kCamera, number, number * kInterval), at); }
  void arrive(PlayFrame arrival, Duration at) { playout_.offer(kStart + at, std::move(arrival), kInterval); }

  // What the application is told, such as "0 missed:1-2 3".
  std::string told() {
    std::vector<std::string> words;
    for (const Event& event : std::exchange(events_, {})) {
      const auto* missed = std::get_if<MissedFrames>(&event);
      words.push_back(missed ? fmt::format("missed:{}-{}", missed->first, missed->last)
                             : std::to_string(std::get<PlayFrame>(event).number));
    }
    return fmt::format("{}", fmt::join(words, " "));
  }

  std::deque<Event> events_;
  Playout playout_{events_, kDeadline, kStart};
};

TEST_F(PlayoutTest, FramesInOrderPassStraightThroughFromWhereverTheWatchBegins) {
  arrive(5, 200ms);
  arrive(4, 201ms);
  arrive(6, 230ms);
  arrive(6, 231ms);
  EXPECT_EQ(told(), "5 6");
  EXPECT_EQ(playout_.next_wake(), kNever);
}

TEST_F(PlayoutTest, AWatchBeginsWithAnEarlierFrameThatIsKnownToBeOnItsWay) {
  playout_.offer(kStart + 200ms, frame(kCamera, 5, 5 * kInterval), kInterval, 4);
  EXPECT_EQ(told(), "");
  arrive(4, 201ms);
  playout_.offer(kStart + 230ms, frame(kCamera, 6, 6 * kInterval), kInterval, 3);
  EXPECT_EQ(told(), "4 5 6");
}

TEST_F(PlayoutTest, AFrameWaitsForTheOneThatItOvertook) {
  arrive(0, 50ms);
  arrive(2, 110ms);
  EXPECT_EQ(told(), "0");
  arrive(1, 170ms);
  EXPECT_EQ(told(), "1 2");
  EXPECT_EQ(playout_.next_wake(), kNever);
}

TEST_F(PlayoutTest, ALostFrameHoldsUpOthersOnlyUntilItFallsDue) {
  arrive(0, 50ms);
  arrive(3, 140ms);
  arrive(4, 170ms);
  EXPECT_EQ(playout_.next_wake(), kStart + 2 * kInterval + kDeadline);
  playout_.handle_timeout(playout_.next_wake());
  EXPECT_EQ(told(), "0 missed:1-2 3 4");
  EXPECT_EQ(playout_.tally(kCamera).played, 3u);
  EXPECT_EQ(playout_.tally(kCamera).missed, 2u);
}

TEST_F(PlayoutTest, AFrameSentRightBehindALostOneStillLeavesTimeToBeRead) {
  arrive(0, 50ms);
  playout_.offer(kStart + 60ms, frame(kCamera, 2, 10ms), 0ms);
  EXPECT_EQ(playout_.next_wake(), kStart + 10ms + kDeadline - 3ms);
}

TEST_F(PlayoutTest, LateFramesAreMissedAndCountTowardsTheDelay) {
  arrive(0, 151ms);
  arrive(1, 181ms);
  arrive(3, 241ms);
  EXPECT_EQ(told(), "missed:0-3");
  EXPECT_EQ(playout_.tally(kCamera).delay, 151ms);
}

TEST_F(PlayoutTest, WhatWasHeldThroughAPauseIsMissed) {
  arrive(0, 50ms);
  arrive(2, 110ms);
  playout_.handle_timeout(kStart + 5s);
  EXPECT_EQ(told(), "0 missed:1-2");
}

TEST_F(PlayoutTest, NothingWaitsForAShedFrame) {
  arrive(0, 50ms);
  playout_.skip(kStart + 80ms, kCamera, 1);
  arrive(2, 110ms);
  arrive(4, 170ms);
  playout_.skip(kStart + 171ms, kCamera, 3);
  EXPECT_EQ(told(), "0 missed:1-1 2 missed:3-3 4");
}

TEST_F(PlayoutTest, FalseSkipsBlockNoFrameThatComes) {
  arrive(0, 50ms);
  for (FrameNumber number = 1; number < 10'000; ++number) playout_.skip(kStart + 51ms, kCamera, number);
  arrive(1, 80ms);
  EXPECT_EQ(told(), "0 1");
}

TEST_F(PlayoutTest, PlaysNothingThatItsEarlierRunCouldHavePlayed) {
  arrive(frame(kCamera, 8, -1ms), 40ms);
  arrive(frame(kCamera, 9, 29ms), 70ms);
  EXPECT_EQ(told(), "9");
}

TEST_F(PlayoutTest, ARestartedSourceTakesOverAndItsOldRunIsNeverHeardAgain) {
  arrive(0, 50ms);
  arrive(2, 100ms);
  arrive(frame(kRestarted, 0, 92ms), 120ms);
  arrive(3, 125ms);
  arrive(frame(kRestarted, 1, 122ms), 150ms);
  EXPECT_EQ(told(), "0 missed:1-1 2 0 1");
}

TEST_F(PlayoutTest, SpeechAndOtherSourcesAreOrderedApart) {
  arrive(0, 50ms);
  arrive(2, 100ms);
  arrive(frame(stream_of(RunTag{7}, Track::speech), 40, 70ms), 101ms);
  PlayFrame stranger = frame(kRestarted, 50, 70ms);
  stranger.source.key[0] = 1;
  arrive(stranger, 102ms);
  arrive(1, 103ms);
  EXPECT_EQ(told(), "0 40 50 1 2");
}

TEST_F(PlayoutTest, WatchingAgainNeitherRepeatsNorWaits) {
  arrive(1, 50ms);
  arrive(3, 100ms);
  playout_.stop(kCamera);
  EXPECT_EQ(playout_.next_wake(), kNever);
  arrive(0, 101ms);
  arrive(1, 102ms);
  arrive(4, 140ms);
  EXPECT_EQ(told(), "1 missed:2-3 4");
  EXPECT_EQ(playout_.tally(kCamera).missed, 0u);
}

TEST_F(PlayoutTest, AnAbsurdNumberCostsOneRangeAndDoesNotWrap) {
  arrive(0, 50ms);
  arrive(frame(kCamera, UINT32_MAX, 30ms), 60ms);
  playout_.handle_timeout(playout_.next_wake());
  arrive(frame(kCamera, 0, 140ms), 160ms);
  EXPECT_EQ(told(), "0 missed:1-4294967294 4294967295");
}

TEST_F(PlayoutTest, AFloodOfFramesIsNotHoarded) {
  for (FrameNumber i = 0; i < 1000; ++i) arrive(frame(kCamera, 2 * i, 30ms), 40ms);
  EXPECT_EQ(playout_.tally(kCamera).played, 1000 - Sequencer::kMaxHeldFrames);
}

TEST_F(PlayoutTest, ARunThatChangesHandsBeginsAfreshAndRepeatsNothingIfItChangesBack) {
  PlayFrame others = frame(kCamera, 1'000'000, 100ms);
  others.source.key[0] = 1;
  arrive(1, 60ms);
  arrive(others, 110ms);
  arrive(1, 120ms);
  arrive(5, 180ms);
  EXPECT_EQ(told(), "1 1000000 5");
}

}  // namespace
}  // namespace tidemesh
