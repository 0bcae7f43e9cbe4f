#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/rate.h"

// libopus, for one channel. A sample rate is 8, 12, 16, 24 or 48 kHz, whatever the other end uses.
namespace tidemesh::sound {

inline constexpr int kFullRate = 48'000;

// What it is fed may be hostile.
class Decoder {
 public:
  explicit Decoder(int sample_rate = kFullRate);

  // Empty if the packet is damaged. The samples are finite, and last until the next call.
  std::span<const float> decode(ByteView packet);

 private:
  Bytes state_;
  std::vector<float> samples_;
};

// A copy carries on where the original is, so a listener can change from the one to the other unheard.
class Encoder {
 public:
  struct Settings {
    int sample_rate = kFullRate;
    Rate rate = Rate::from_kbps(24);
    int complexity = 5;  // of 10
  };

  explicit Encoder(const Settings& settings);

  // Takes 10, 20, 40, 60, 80, 100 or 120 ms. No packet is over a quarter larger than the rate gives.
  Bytes encode(std::span<const float> samples);

 private:
  Settings settings_;
  Bytes state_;
};

}  // namespace tidemesh::sound
