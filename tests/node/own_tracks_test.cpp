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

TEST(OwnTrack, NeverDatesAFrameBeforeTheLast) {
  OwnTrack track;
  track.on = true;
  ASSERT_TRUE(track.accept(Instant{10ms}, {}, Bytes(10)));
  EXPECT_EQ(track.accept(Instant{8ms}, {}, Bytes(10))->frame.sent_at, Instant{10ms});
}

}  // namespace
}  // namespace tidemesh
