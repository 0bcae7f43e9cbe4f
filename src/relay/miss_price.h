#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace tidemesh {

// What one stream's viewer bids for parity because frames are in fact going missing. Its distributor reckons
// from a model of the path whether a repair would come in time. This corrects the model where it is wrong.
class MissPrice {
 public:
  // Each frame in turn, once its deadline has passed.
  void add(bool missed) {
    if (frames_ < kSettlingFrames) {
      ++frames_;
      return;
    }
    // A run of misses is an outage or a queue, and parity helps with neither.
    const bool lone_miss = !std::exchange(last_missed_, missed) && missed;
    price_ = std::clamp(price_ + (lone_miss ? kPerMiss : -kPerMiss * kAllowance), 0.f, kMost);
  }
  uint8_t symbols() const { return static_cast<uint8_t>(std::max(price_ - kByChance, 0.f)); }

 private:
  // Two misses in a few seconds may be chance, and heeding those cost 1.2% of all bytes. A third buys a
  // spare.
  static constexpr float kPerMiss = 40;
  static constexpr float kByChance = 75;
  static constexpr float kAllowance = 0.005f;  // the share of misses at which the price holds still
  static constexpr float kMost = 160;

  // Routes are still forming. Misses then bought parity worth 3% of all bytes, for the next 14 s.
  static constexpr int kSettlingFrames = 120;

  int frames_ = 0;
  float price_ = 0;
  bool last_missed_ = true;
};

}  // namespace tidemesh
