#pragma once

#include "sound/opus_codec.h"

namespace tidemesh::sound {

// In dB below full scale, up to 127. There must be some samples.
double level_of(std::span<const float> samples);

// Finds how loud a stream of Opus is, for publishers that do not say.
class SpeechMeter {
 public:
  // In dB below full scale, up to 127, as in RFC 6464. It fades slowly enough to outlast the gaps between
  // words. What is not Opus counts as silence.
  uint8_t measure(ByteView packet);

 private:
  static constexpr int kSampleRate = 16'000;  // speech has little energy above 8 kHz
  static constexpr double kSilence = 127;

  Decoder decoder_{kSampleRate};
  double level_ = kSilence;
};

}  // namespace tidemesh::sound
