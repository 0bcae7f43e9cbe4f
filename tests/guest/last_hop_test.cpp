#include "guest/last_hop.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tidemesh::guest {
namespace {

class AGuestsLastHop : public testing::Test {
 protected:
  static constexpr Duration kWallLead = 1'000'000s;

  WallTiming ping(Duration up) {
    return hop_.add_wall_reading(now_, now_.time_since_epoch() + kWallLead + wall_error_ - up,
                                 {kWallLead, std::nullopt});
  }
  void time_for(Duration time, Duration up, Duration down) {
    for (const Instant end = now_ + time; now_ < end; now_ += 100ms) {
      ping(up);
      hop_.add(now_, {.least_rtt = up + down, .timings = std::exchange(timings_, {})},
               {kWallLead, std::nullopt});
      hop_.add_queue_bound(now_, most_queue_);
      was_trusted_ |= ways() != of(0ms, 0ms);
      play_probe(up + down);
    }
  }
  // A transfer's queue holds whatever was added within its last round trip. An idle line holds only what it
  // has had no time for.
  void play_probe(Duration rtt) {
    LineProbe& probe = guests_share_of_load_ ? hop_.uplink_probe() : hop_.probe();
    if (now_ >= probe.wanted_at()) probe.begin(now_, hop_.base(), LineProbe::kMostLoad);
    const Duration each = line_.time_for(LineProbe::kPaddingBytes);
    for (Instant at = probe.next_wake(); at < now_ + 100ms; at = probe.next_wake()) {
      std::erase_if(paddings_, [&](Instant sent_at) { return sent_at + rtt < at; });
      free_at_ = std::max(free_at_, at);
      timings_.push_back({at, rtt + from_ms(random_.unit() * to_ms(jitter_)) +
                                  (is_downloading_ ? each * std::ssize(paddings_) : free_at_ - at)});
      size_t count = probe.poll(at).value_or(0);
      if (guests_share_of_load_ && !random_.chance(*guests_share_of_load_)) count = 0;
      for (size_t load = 0; load < count; ++load) probe.note_load(at + rtt + load_lag_);
      paddings_.insert(paddings_.end(), count, at);
      free_at_ += each * count;
    }
  }
  std::pair<Duration, Duration> ways() const { return {hop_.least(1ms).up, hop_.least(1ms).down}; }
  static std::pair<Duration, Duration> of(Duration up, Duration down) { return {up, down}; }

  LastHop hop_;
  Duration most_queue_ = Ping::kAnyQueue;
  Rate line_ = Rate::from_kbps(100'000);
  Duration jitter_{};
  Random random_{1};
  bool is_downloading_ = false;
  std::optional<double> guests_share_of_load_;  // if its uplink is probed instead
  Duration load_lag_{};
  std::vector<LineReport::Timing> timings_;
  std::vector<Instant> paddings_;
  Instant free_at_;
  bool was_trusted_ = false;
  Instant now_{1000s};
  Duration wall_error_ = 2s;
};

TEST_F(AGuestsLastHop, IsTakenToBeEvenForPlayingOnceProbedAndForSendingOnceLevelForEightSeconds) {
  wall_error_ = 0ms;
  time_for(1500ms, 20ms, 20ms);
  EXPECT_EQ(ways(), of(0ms, 0ms));
  time_for(6s, 20ms, 20ms);
  EXPECT_EQ(ways(), of(19ms, 0ms));
  time_for(1s, 20ms, 20ms);
  EXPECT_EQ(ways(), of(19ms, 19ms));
}

TEST_F(AGuestsLastHop, ButNeverForSendingWithoutAWitness) {
  time_for(30s, 20ms, 20ms);
  EXPECT_EQ(ways(), of(19ms, 0ms));
}

TEST_F(AGuestsLastHop, IsTakenToBeEvenForSendingOnceItsUplinkHasBorneALoad) {
  guests_share_of_load_ = 1;
  most_queue_ = {};
  time_for(4s, 20ms, 20ms);
  EXPECT_EQ(ways(), of(0ms, 19ms));
}

TEST_F(AGuestsLastHop, StaysOnTheProofAfterALoadWhileNothingBoundsItsQueue) {
  guests_share_of_load_ = 1;
  time_for(4s, 20ms, 20ms);
  EXPECT_EQ(ways(), of(0ms, 0ms));
}

TEST_F(AGuestsLastHop, StaysOnTheProofBehindAnUploadThatKeepsStill) {
  guests_share_of_load_ = 1;
  is_downloading_ = true;
  time_for(60s, 35ms, 5ms);
  EXPECT_FALSE(was_trusted_);
}

TEST_F(AGuestsLastHop, StaysOnTheProofIfTheLoadComesThinOrLate) {
  guests_share_of_load_ = 0.4;
  time_for(30s, 20ms, 20ms);
  guests_share_of_load_ = 1;
  load_lag_ = 100ms;
  time_for(60s, 20ms, 20ms);
  EXPECT_FALSE(was_trusted_);
}

TEST_F(AGuestsLastHop, WithoutAWitnessLosesOnlyWhatANearerNodeLeavesInDoubt) {
  most_queue_ = 24ms;
  time_for(30s, 30ms, 30ms);
  EXPECT_EQ(ways(), of(29ms, 17ms));
}

TEST_F(AGuestsLastHop, DoesNotTakeALaterQueueForDistanceAndBeginsAfreshOnAShorterPath) {
  wall_error_ = 0ms;
  time_for(17s, 20ms, 20ms);
  time_for(60s, 20ms, 50ms);
  EXPECT_EQ(ways(), of(19ms, 19ms));
  time_for(100ms, 5ms, 5ms);
  EXPECT_EQ(ways(), of(0ms, 0ms));
  time_for(10s, 5ms, 5ms);
  EXPECT_EQ(ways(), of(4ms, 4ms));
}

TEST_F(AGuestsLastHop, IsNotTrustedBehindATransfersQueue) {
  is_downloading_ = true;
  for (int second = 0; second < 60; ++second) time_for(1s, 5ms, 30ms + 1ms * (second % 12));
  EXPECT_FALSE(was_trusted_);
}

TEST_F(AGuestsLastHop, NorOnThePlateauOfAFastOne) {
  is_downloading_ = true;
  for (int tenth = -90; tenth < 90; ++tenth) time_for(100ms, 5ms, 40ms + 16us * tenth * tenth * tenth / 1000);
  EXPECT_FALSE(was_trusted_);
}

TEST_F(AGuestsLastHop, NorBehindALongQueueThatKeepsStill) {
  is_downloading_ = true;
  time_for(60s, 5ms, 85ms);
  EXPECT_EQ(ways(), of(0ms, 0ms));
}

TEST_F(AGuestsLastHop, NorForPlayingBehindAShortOne) {
  is_downloading_ = true;
  for (const double kbps : {3000, 20'000, 150'000}) {
    hop_ = {};
    line_ = Rate::from_kbps(kbps);
    time_for(300s, 5ms, 45ms);
    EXPECT_EQ(ways().first, 0ms) << kbps;
  }
}

TEST_F(AGuestsLastHop, IsTrustedForPlayingOnALongPathEvenIfTheProbeOverrunsIt) {
  for (const double kbps : {1000, 2000, 4000, 100'000}) {
    hop_ = {};
    line_ = Rate::from_kbps(kbps);
    time_for(6s, 60ms, 60ms);
    EXPECT_EQ(ways(), of(59ms, 0ms)) << kbps;
  }
}

TEST_F(AGuestsLastHop, IfLongAndLevelCountsAsAShortOneOnceAnotherNodeHasShownTheUplinkClear) {
  wall_error_ = 0ms;
  is_downloading_ = true;
  most_queue_ = 5ms;
  time_for(7s, 50ms, 50ms);
  EXPECT_EQ(ways(), of(0ms, 0ms));
  time_for(2s, 50ms, 50ms);
  EXPECT_EQ(ways(), of(0ms, 34ms));
  most_queue_ = Ping::kAnyQueue;
  time_for(20s, 50ms, 50ms);
  EXPECT_EQ(ways(), of(0ms, 34ms));
  time_for(20s, 40ms, 40ms);
  EXPECT_EQ(ways(), of(0ms, 0ms));
}

TEST_F(AGuestsLastHop, TakesNothingFromADipThatAnotherNodeCaughtNorFromAGuestThatKnowsNothing) {
  is_downloading_ = true;
  for (int second = 0; second < 20; ++second) {
    most_queue_ = {};
    time_for(300ms, 50ms, 350ms);
    most_queue_ = Ping::kAnyQueue;
    time_for(700ms, 50ms, 350ms);
  }
  EXPECT_FALSE(was_trusted_);
}

// Each way takes 20 ms, and a transfer keeps 80 ms queued on the way from this node. The other node's way to
// the guest does not pass that queue, so the guest rightly says that its own line has none.
TEST_F(AGuestsLastHop, TakesNoQueueBeyondTheGuestsLineForDistance) {
  is_downloading_ = true;
  most_queue_ = 2ms;
  for (int tenth = 0; tenth < 220; ++tenth) {
    time_for(100ms, 20ms, 100ms);
    ASSERT_LE(ways().first, 20ms) << "a frame is played past its deadline by up to the excess";
  }
}

TEST_F(AGuestsLastHop, NorOneThatMovesOnTheWayToThisNode) {
  most_queue_ = 2ms;
  for (int second = 0; second < 60; ++second) {
    time_for(1s, 100ms + 1ms * (second % 12), 20ms);
    ASSERT_LE(ways().second, 20ms);
  }
}

TEST_F(AGuestsLastHop, IsTrustedForPlayingThroughHeavyJitter) {
  jitter_ = 20ms;
  for (int line = 0; line < 20; ++line) {
    hop_ = {};
    time_for(15s, 60ms, 60ms);
    EXPECT_EQ(ways(), of(59ms, 0ms)) << line;
  }
}

TEST_F(AGuestsLastHop, ButNotBehindAQueueThatTheJitterHidesFromALightLoad) {
  jitter_ = 20ms;
  is_downloading_ = true;
  line_ = Rate::from_kbps(150'000);
  for (int line = 0; line < 20; ++line) {
    hop_ = {};
    time_for(300s, 20ms, 100ms);
  }
  EXPECT_FALSE(was_trusted_);
}

TEST_F(AGuestsLastHop, WallClocksShowThatItIsLopsidedAndAStepDoesNotUndoThat) {
  wall_error_ = 0ms;
  time_for(10s, 5ms, 55ms);
  EXPECT_EQ(ways(), of(4ms, 29ms));
  wall_error_ = -25ms;
  time_for(10s, 5ms, 55ms);
  EXPECT_EQ(ways(), of(4ms, 29ms));
}

TEST_F(AGuestsLastHop, RightWallClocksTimeEachPingAtOnceAndWrongOnesNone) {
  time_for(10s, 50ms, 50ms);
  EXPECT_EQ(ping(5ms).least, WallTiming{}.least);
  wall_error_ = -500ms;
  time_for(10s, 50ms, 50ms);
  EXPECT_EQ(ping(95ms).most, 0ms);
  wall_error_ = 0ms;
  time_for(10s, 50ms, 50ms);
  EXPECT_EQ(ping(5ms).least, 5ms);
  EXPECT_EQ(ping(195ms).most, 195ms);
}

}  // namespace
}  // namespace tidemesh::guest
