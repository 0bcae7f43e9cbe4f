#pragma once

#include <cmath>
#include <complex>
#include <numbers>
#include <span>
#include <vector>

namespace tidemesh::sound {

class Tone {
 public:
  Tone(double hertz, float amplitude, int sample_rate)
      : step_(2 * std::numbers::pi * hertz / sample_rate), amplitude_(amplitude) {}

  std::vector<float> next(size_t count) {
    std::vector<float> samples(count);
    for (float& sample : samples) sample = amplitude_ * static_cast<float>(std::sin(phase_ += step_));
    return samples;
  }

  // Its amplitude in that sound.
  double within(std::span<const float> samples) const {
    std::complex<double> sum;
    double phase = 0;
    for (const float sample : samples) sum += std::polar(1.0, phase += step_) * double{sample};
    return 2 * std::abs(sum) / static_cast<double>(samples.size());
  }

 private:
  double step_;
  float amplitude_;
  double phase_ = 0;
};

}  // namespace tidemesh::sound
