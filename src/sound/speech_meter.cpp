#include "sound/speech_meter.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/frame.h"

namespace tidemesh::sound {

double level_of(std::span<const float> samples) {
  const double power = std::inner_product(samples.begin(), samples.end(), samples.begin(), 0.0) /
                       static_cast<double>(samples.size());
  return power > 0 ? std::clamp<double>(-10 * std::log10(power), 0, kSilentLevel) : kSilentLevel;
}

uint8_t SpeechMeter::measure(ByteView packet) {
  constexpr double kFadeDbPerSecond = 50;
  const std::span<const float> samples = decoder_.decode(packet);
  if (samples.empty()) return static_cast<uint8_t>(kSilence);

  const auto count = static_cast<double>(samples.size());
  const double level = level_of(samples);
  level_ = std::clamp(std::min(level, level_ + (kFadeDbPerSecond * count / kSampleRate)), 0.0, kSilence);
  return static_cast<uint8_t>(std::lround(level_));
}

}  // namespace tidemesh::sound
