#include "control/key_frames.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

constexpr StreamId kCamera{2};

// The key frames that a source makes in a minute, if each of these viewers asks twice a second.
int key_frames_forced_by(size_t viewers) {
  KeyFrameLimiter source;
  std::vector<KeyFrameAllowance> allowances(viewers);
  int made = 0;
  for (int tick = 0; tick < 3000; ++tick) {
    const Instant now{tick * 20ms};
    for (size_t viewer = 0; viewer < viewers; ++viewer) {
      const bool asks = tick > static_cast<int>(viewer) && (tick + viewer) % 25 == 0;
      if (asks && allowances[viewer].may_ask(now, kCamera)) source.request();
    }
    made += source.poll(now);
  }
  return made;
}

TEST(AKeyFrameLimiterThatFollowsUp, DoesSoOnceAfterAQuietSpell) {
  KeyFrameLimiter limiter{150ms, true};
  std::vector<Duration> asked;
  for (Duration at{}; at < 3s; at += 10ms) {
    limiter.request();
    if (limiter.poll(Instant{at})) asked.push_back(at);
  }
  EXPECT_EQ(asked, (std::vector<Duration>{150ms, 600ms, 1600ms, 2600ms}));
}

TEST(KeyFrames, SixHundredViewersGetOneASecondBetweenThem) { EXPECT_LE(key_frames_forced_by(599), 60); }

TEST(KeyFrames, OneViewerAskingWithoutEndForcesFewerThanAnEncoderMakesByHabit) {
  EXPECT_LE(key_frames_forced_by(1), 18);
}

TEST(KeyFrames, ANewcomerIsAnsweredWithinASecondHoweverMuchOthersHaveAsked) {
  KeyFrameLimiter limiter;
  for (Instant now{}; now <= Instant{60s}; now += 20ms) {
    limiter.request();
    limiter.poll(now);
  }
  limiter.request();
  EXPECT_FALSE(limiter.poll(Instant{60s + 100ms}));
  EXPECT_TRUE(limiter.poll(Instant{61s}));
  EXPECT_FALSE(limiter.poll(Instant{70s}));
}

TEST(KeyFrames, AViewerWhoWatchesAgainStartsAfresh) {
  KeyFrameAllowance allowance;
  Instant now{};
  while (allowance.may_ask(now, kCamera)) now += 500ms;
  allowance.forget(kCamera);
  EXPECT_TRUE(allowance.may_ask(now, kCamera));
}

TEST(KeyFrames, ALongDeadlineKeepsNoViewerWaitingWhoAsksJustAfterAnother) {
  KeyFrameLimiter limiter{2s};
  std::vector<Duration> asked;
  for (Duration at{}; at < 2s; at += 10ms) {
    limiter.request();
    if (limiter.poll(Instant{at})) asked.push_back(at);
  }
  EXPECT_EQ(asked, (std::vector<Duration>{300ms, 1300ms}));
}

}  // namespace
}  // namespace tidemesh
