#include <gmock/gmock.h>

#include <map>

#include "base/random.h"
#include "estimate/downlink_capacity.h"

namespace tidemesh {
namespace {

constexpr Rate kbps(double rate) { return Rate::from_kbps(rate); }

// A receiver behind a drop-tail downlink, which takes as many cameras as its estimate allows.
class Receiver {
 public:
  Rate link = kbps(50'000);
  Duration buffer = 300ms;
  Duration longer{};  // both ways
  double loss = 0.02;
  size_t wanted = 40;
  double burst_bytes = 0;  // the depth of the link's token bucket
  Rate colleagues;         // what they take of the line
  Rate claimed;            // what they say that they take beyond that

  struct Outcome {
    size_t fewest = SIZE_MAX;
    size_t last = 0;
    int sheddings = 0;
    Duration longest_queue{};
  };

  Outcome run(Duration time) {
    Outcome outcome;
    for (const Instant end = now_ + time; now_ < end; now_ += 1ms) {
      step();
      outcome.sheddings += taken_ < outcome.last;
      outcome.last = taken_;
      outcome.fewest = std::min(outcome.fewest, taken_);
      outcome.longest_queue = std::max(outcome.longest_queue, free_at_ - now_);
    }
    return outcome;
  }

 private:
  static constexpr size_t kBytes = 900;
  static constexpr Rate kCamera = kbps(480);

  void step() {
    for (; !arriving_.empty() && arriving_.begin()->first <= now_; arriving_.erase(arriving_.begin())) {
      const DelaySample& sample = arriving_.begin()->second;
      downlink_.on_received(sample.at, kBytes);
      downlink_.on_sample(sample);
      downlink_.on_sample({DelaySample::Direction::out, sample.peer, now_, longer, 1, 0});
    }
    if (now_.time_since_epoch() % 100ms == 0ms) {
      downlink_.set_others(colleagues + claimed);
      downlink_.update(now_);
      const std::optional<ShortDownlink> shortage = downlink_.shortage();
      taken_ = shortage ? std::min(wanted, static_cast<size_t>(shortage->allowance / kCamera)) : wanted;
      for (size_t bytes = downlink_.poll_probe(now_); bytes >= kBytes; bytes -= kBytes) receive();
    }
    for (size_t camera = 0; camera < taken_; ++camera) {
      if (!random_.chance(0.030)) continue;
      for (int datagrams = random_.chance(1.0 / 60) ? 15 : 2; datagrams > 0; --datagrams) receive();
    }
    if (random_.chance(0.05)) receive();
  }

  void receive() {
    if (free_at_ - now_ > buffer || random_.chance(loss)) return void(++lost_);
    free_at_ = std::max(free_at_, now_ - link.time_for(burst_bytes)) + (link - colleagues).time_for(kBytes);
    const Instant at = std::max(free_at_, now_) + longer + from_ms(random_.between(0, 2));
    const Peer peer{static_cast<uint16_t>(random_.below(8))};
    arriving_.insert({at, {DelaySample::Direction::in, peer, at, at - now_, 1, std::exchange(lost_, 0)}});
  }

  DownlinkCapacity downlink_;
  Random random_{1};
  std::multimap<Instant, DelaySample> arriving_;
  Instant now_{};
  Instant free_at_{};
  size_t taken_ = 0;
  uint16_t lost_ = 0;
};

TEST(Downlink, ALinkWithHalfAsMuchAgainAsTheVideoNeedsShedsNothing) {
  Receiver receiver;
  receiver.wanted = 9;
  receiver.link = kbps(9 * 400 * 1.5);
  receiver.loss = 0.05;
  EXPECT_EQ(receiver.run(60s).fewest, 9u);
}

TEST(Downlink, WhatColleaguesStopTakingIsUsedAtOnce) {
  Receiver receiver;
  receiver.link = kbps(40'000);
  receiver.colleagues = kbps(25'000);
  EXPECT_LT(receiver.run(5s).last, 30u);
  receiver.colleagues = kbps(500);
  EXPECT_EQ(receiver.run(1s).last, 40u);
}

TEST(Downlink, ASlowerLastMileShedsNothing) {
  Receiver receiver;
  receiver.run(2s);
  receiver.longer = 48ms;
  EXPECT_EQ(receiver.run(10s).fewest, 40u);
}

TEST(Downlink, AShortLinkKeepsWhatFitsAndTakesTheRestBackWhenItRecovers) {
  for (const Duration buffer : {30ms, 100ms, 500ms}) {
    SCOPED_TRACE(to_ms(buffer));
    Receiver receiver;
    receiver.buffer = buffer;
    receiver.run(2s);
    receiver.link = kbps(6'000);
    receiver.run(4s);
    const auto short_spell = receiver.run(10s);
    EXPECT_GE(short_spell.fewest, 7u);
    EXPECT_LT(to_ms(short_spell.longest_queue), 100);
    EXPECT_LE(receiver.run(100s).sheddings, 4);

    receiver.link = kbps(50'000);
    EXPECT_EQ(receiver.run(3s).last, 40u);
  }
}

TEST(Downlink, ABucketThatStaysShortIsSeldomOverfilled) {
  Receiver receiver;
  receiver.wanted = 6;
  receiver.link = kbps(1500);
  receiver.burst_bytes = 64'000;
  receiver.run(20s);
  EXPECT_LE(receiver.run(60s).sheddings, 3);
}

TEST(Downlink, ABucketThatComesBackIsFoundHoweverLongItWasShort) {
  for (const Duration short_for : {5s, 16s, 27s, 90s}) {
    Receiver receiver;
    receiver.wanted = 6;
    receiver.link = kbps(1500);
    receiver.burst_bytes = 64'000;
    receiver.run(12s);
    const auto short_spell = receiver.run(short_for);
    EXPECT_LE(short_spell.sheddings, 1) << to_ms(short_for);
    receiver.link = kbps(50'000);
    EXPECT_EQ(receiver.run(4500ms).last, 6u) << to_ms(short_for);
  }
}

TEST(Downlink, AColleaguesBurstDoesNotShowThatABucketHasGrown) {
  Receiver receiver;
  receiver.wanted = 6;
  receiver.link = kbps(1500);
  receiver.burst_bytes = 64'000;
  const size_t fitting = receiver.run(20s).last;
  ASSERT_LT(fitting, 6u);
  receiver.claimed = kbps(3000);
  EXPECT_EQ(receiver.run(100ms).last, fitting);
  receiver.claimed = {};
  EXPECT_EQ(receiver.run(5s).sheddings, 0);
}

TEST(Downlink, CamerasReturnEvenAfterAllWereShed) {
  Receiver receiver;
  receiver.link = kbps(500);
  EXPECT_EQ(receiver.run(5s).last, 0u);
  receiver.link = kbps(50'000);
  EXPECT_EQ(receiver.run(4s).last, 40u);
}

}  // namespace
}  // namespace tidemesh
