#include "sound/broken_speech.h"

#include <gtest/gtest.h>

#include "sound/tones.h"

namespace tidemesh::sound {
namespace {

class Speech : public testing::Test {
 protected:
  uint32_t lost_in(float amplitude, Duration time) {
    Tone tone{500, amplitude, kFullRate};
    uint32_t lost = 0;
    for (const Instant end = now + time; now < end; now += 20ms)
      lost += speech.count_lost(now, encoder.encode(tone.next(960)));
    return lost;
  }

  Instant now{100s};
  Encoder encoder{{}};
  BrokenSpeech speech;
};

TEST_F(Speech, ThatBreaksOffInMidWordIsLostOnce) {
  EXPECT_EQ(lost_in(0.3F, 1s), 0);
  now += 700ms;
  EXPECT_EQ(lost_in(0, 20ms), 35);
  EXPECT_EQ(lost_in(0.3F, 1s), 0);
}

TEST_F(Speech, ThatIsQuietAndBreaksOffIsLostToo) {
  EXPECT_EQ(lost_in(0, 1s) + lost_in(0.02F, 1s), 0);
  now += 1s;
  EXPECT_EQ(lost_in(0.02F, 1s), 50);
}

TEST_F(Speech, ButNotInAPauseAfterAMuteOrForJitter) {
  for (const float noise : {0.F, 0.03F}) {
    EXPECT_EQ(lost_in(0.9F, 1s) + lost_in(noise, 200ms), 0);
    now += 5s;
  }
  EXPECT_EQ(lost_in(0.3F, 1s), 0);
  speech.end_sentence();
  now += 5s;
  EXPECT_EQ(lost_in(0.3F, 1s), 0);
  now += 300ms;
  EXPECT_EQ(lost_in(0.3F, 1s), 0);
}

}  // namespace
}  // namespace tidemesh::sound
