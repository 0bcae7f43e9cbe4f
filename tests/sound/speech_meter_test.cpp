#include "sound/speech_meter.h"

#include <gtest/gtest.h>
#include <opus/opus.h>

#include <cmath>
#include <numbers>

namespace tidemesh::sound {
namespace {

// A feed at a constant rate, so that the size of a packet says nothing.
class SpeechMeterOnAFeed : public testing::Test {
 protected:
  SpeechMeterOnAFeed() { opus_encoder_ctl(encoder.get(), OPUS_SET_VBR(0)); }

  // The level after so many packets of 20 ms.
  int play_tone(double amplitude, int packets) {
    std::array<float, 960> tone{};
    for (size_t i = 0; i < tone.size(); ++i)
      tone[i] = static_cast<float>(amplitude * std::sin(2 * std::numbers::pi * static_cast<double>(i) / 96));
    int level = 0;
    for (int sent = 0; sent < packets; ++sent) {
      Bytes packet(80);
      EXPECT_EQ(opus_encode_float(encoder.get(), tone.data(), tone.size(), packet.data(), 80), 80);
      level = meter.measure(packet);
    }
    return level;
  }

  std::unique_ptr<OpusEncoder, void (*)(OpusEncoder*)> encoder{
      opus_encoder_create(48'000, 1, OPUS_APPLICATION_VOIP, nullptr), opus_encoder_destroy};
  SpeechMeter meter;
};

TEST_F(SpeechMeterOnAFeed, ReadsTheLevelOfATone) {
  EXPECT_NEAR(play_tone(0.01, 25), 43, 2);
  EXPECT_NEAR(play_tone(0.1, 3), 23, 2);
}

TEST_F(SpeechMeterOnAFeed, OutlastsAGapBetweenWordsButNotASilence) {
  play_tone(0.1, 25);
  EXPECT_LT(play_tone(0, 10), 36);
  EXPECT_GT(play_tone(0, 100), 80);
}

TEST_F(SpeechMeterOnAFeed, TakesWhatIsNotOpusForSilence) {
  play_tone(0.1, 25);
  EXPECT_EQ(meter.measure(Bytes{3, 0}), 127);
}

}  // namespace
}  // namespace tidemesh::sound
