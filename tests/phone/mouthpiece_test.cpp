#include "phone/mouthpiece.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

namespace tidemesh::phone {
namespace {

class AMouthpiece : public testing::Test {
 protected:
  // `level` is in dB below full scale.
  void hear(double level, Duration time) {
    std::normal_distribution<float> noise{0, static_cast<float>(std::pow(10, -level / 20))};
    std::vector<float> samples(packet_samples(LineCodec::pcmu));
    for (; time > 0s; time -= kPacketTime) {
      std::ranges::generate(samples, [&] { return noise(random); });
      mouthpiece.add(encoder.encode(samples));
      mouthpiece.take(true);
    }
  }
  uint32_t lost_when_nothing_comes() {
    for (Duration time{}; time < 5s; time += kPacketTime) mouthpiece.take(true);
    return mouthpiece.take_lost();
  }

  std::mt19937 random{1};
  LineEncoder encoder{LineCodec::pcmu};
  Mouthpiece mouthpiece{LineCodec::pcmu};
};

TEST_F(AMouthpiece, TakesNoPauseInANoisyRoomForADeadLine) {
  for (const auto& [voice, noise] : {std::pair{20, 48}, {26, 48}, {26, 42}, {18, 36}, {34, 50}, {42, 60}}) {
    mouthpiece = Mouthpiece{LineCodec::pcmu};
    hear(noise, 1s);
    EXPECT_EQ(lost_when_nothing_comes(), 0) << "before the first word, with noise at " << noise;
    for (int sentence = 0; sentence < 3; ++sentence) {
      hear(voice, 2s);
      hear(noise, 200ms);
      EXPECT_EQ(lost_when_nothing_comes(), 0) << voice << " over " << noise;
    }
    hear(noise, 30s);
    EXPECT_EQ(lost_when_nothing_comes(), 0) << "after long noise at " << noise;
    hear(voice, 2s);
    EXPECT_EQ(lost_when_nothing_comes(), 200) << "in mid-word, at " << voice << " over " << noise;
  }
}

TEST_F(AMouthpiece, NorNoiseThatComesOnlyAfterWords) {
  hear(100, 5s);
  hear(26, 2s);
  hear(42, 200ms);
  EXPECT_EQ(lost_when_nothing_comes(), 0);
}

TEST_F(AMouthpiece, FindsALineDeadInAPauseIfItHasAlwaysSentItsPauses) {
  hear(60, 12s);
  hear(26, 2s);
  hear(60, 1s);
  EXPECT_EQ(lost_when_nothing_comes(), 200);
  mouthpiece.take_dead_time();
  hear(60, 1s);
  EXPECT_EQ(lost_when_nothing_comes(), 200) << "a loss does not make it one that leaves them out";
  hear(60, 1s);
  EXPECT_EQ(lost_when_nothing_comes(), 0) << "but a silence in which no packet was lost does";
}

// As when the provider goes on from another source, whose numbers show no gap.
TEST_F(AMouthpiece, CountsAShorterBreakInMidWordOnceButNoJitter) {
  const auto lost_in_a_break = [&](Duration length, bool is_told_of = false) {
    for (; length > 0s; length -= kPacketTime) mouthpiece.take(true);
    if (is_told_of) mouthpiece.take_dead_time();
    hear(20, 1s);
    return mouthpiece.take_lost();
  };
  hear(20, 1s);
  EXPECT_NEAR(lost_in_a_break(1700ms), 85, 2);
  EXPECT_EQ(lost_in_a_break(1700ms, true), 0);
  EXPECT_EQ(lost_in_a_break(400ms), 0);
  hear(60, 200ms);
  EXPECT_EQ(lost_in_a_break(1700ms), 0);
}

TEST_F(AMouthpiece, BelievesComfortNoiseUntilTheNextSound) {
  hear(20, 1s);
  mouthpiece.note_pause();
  EXPECT_EQ(lost_when_nothing_comes(), 0);
  hear(20, 1s);
  EXPECT_EQ(lost_when_nothing_comes(), 200);
}

}  // namespace
}  // namespace tidemesh::phone
