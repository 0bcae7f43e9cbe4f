#include "node/own_tracks.h"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

TEST(OwnTrack, RefusesWhatCannotBeSentAndSaysWhy) {
  OwnTrack track;
  EXPECT_FALSE(track.accept(Instant{}, {}, Bytes(10)));
  track.on = true;
  EXPECT_FALSE(track.accept(Instant{}, {}, Bytes{}));
  EXPECT_FALSE(track.accept(Instant{}, {}, Bytes(kMaxFrameBytes + 1)));
  EXPECT_FALSE(track.accept(Instant{}, {.layer = 4}, Bytes(10)));
  EXPECT_EQ(track.accept(Instant{}, {}, Bytes(kMaxFrameBytes))->number, 0u);
}

TEST(KeyFrames, OneViewerAskingWithoutEndGetsOneEveryFourSeconds) {
  KeyFrameLimiter limiter;
  int asked = 0;
  for (Instant now{}; now < Instant{60s}; now += 20ms) {
    limiter.request();
    asked += limiter.poll(now);
  }
  EXPECT_LE(asked, 3 + 60 / 4);
}

TEST(KeyFrames, ARequestJustAfterAKeyFrameIsKeptAndAnsweredWithinASecond) {
  KeyFrameLimiter limiter;
  limiter.key_frame_sent(Instant{});
  limiter.request();
  EXPECT_FALSE(limiter.poll(Instant{100ms}));
  EXPECT_TRUE(limiter.poll(Instant{1s}));
  EXPECT_FALSE(limiter.poll(Instant{10s}));
}

}  // namespace
}  // namespace tidemesh
