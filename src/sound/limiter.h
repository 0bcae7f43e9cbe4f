#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

namespace tidemesh::sound {

// Turns sound down wherever it would clip.
class Limiter {
 public:
  explicit Limiter(int sample_rate) : release_(1 / (kReleaseSeconds * static_cast<float>(sample_rate))) {}

  std::vector<float> limit(std::vector<float> samples) {
    for (float& sample : samples) {
      gain_ = std::min(gain_ + (1 - gain_) * release_, kCeiling / std::max(std::abs(sample), kCeiling));
      sample *= gain_;
    }
    return samples;
  }

 private:
  // 3 dB below full scale, since AAC overshoots a sudden sound by nearly a third.
  static constexpr float kCeiling = 0.7f;
  static constexpr float kReleaseSeconds = 0.2f;

  float release_;  // for each sample
  float gain_ = 1;
};

}  // namespace tidemesh::sound
