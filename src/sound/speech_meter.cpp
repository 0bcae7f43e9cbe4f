#include "sound/speech_meter.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tidemesh::sound {

uint8_t SpeechMeter::measure(ByteView packet) {
  constexpr double kFadeDbPerSecond = 50;
  const std::span<const float> samples = decoder_.decode(packet);
  if (samples.empty()) return static_cast<uint8_t>(kSilence);

  const auto count = static_cast<double>(samples.size());
  const double power = std::inner_product(samples.begin(), samples.end(), samples.begin(), 0.0) / count;
  const double level = power > 0 ? -10 * std::log10(power) : kSilence;
  level_ = std::clamp(std::min(level, level_ + (kFadeDbPerSecond * count / kSampleRate)), 0.0, kSilence);
  return static_cast<uint8_t>(std::lround(level_));
}

}  // namespace tidemesh::sound
