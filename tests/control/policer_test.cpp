#include "control/policer.h"

#include <gtest/gtest.h>

#include <functional>

namespace tidemesh {
namespace {

constexpr Rate kTarget = Rate::from_kbps(400);
constexpr size_t kMeanFrame = 1667;
constexpr int kFrames = 30 * 120;

struct Admitted {
  int frames = 0;
  Rate rate;
};

Admitted send(const std::function<size_t(int)>& size_of_frame) {
  Policer policer;
  Admitted admitted;
  for (int frame = 0; frame < kFrames; ++frame) {
    if (!policer.admit(Instant{33'333us * frame}, size_of_frame(frame), kTarget)) continue;
    ++admitted.frames;
    admitted.rate = admitted.rate + Rate::of(static_cast<double>(size_of_frame(frame)), 120s);
  }
  return admitted;
}

TEST(Policer, AnOvershootingEncoderWithLargeKeyFramesIsNeverRefused) {
  EXPECT_EQ(send([](int frame) { return frame % 60 == 0 ? 12 * kMeanFrame : kMeanFrame * 21 / 20; }).frames,
            kFrames);
}

TEST(Policer, TheLargestFrameMayComeNowAndThen) {
  EXPECT_EQ(send([](int frame) { return frame % 450 == 0 ? kMaxFrameBytes : kMeanFrame; }).frames, kFrames);
}

TEST(Policer, AnApplicationThatIgnoresItsTargetGetsLittleMoreThanIt) {
  EXPECT_LT(send([](int) { return 10 * kMeanFrame; }).rate, kTarget * 1.5);
}

}  // namespace
}  // namespace tidemesh
