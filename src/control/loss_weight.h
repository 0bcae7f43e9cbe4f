#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidemesh {

// How much one more missed frame of a stream matters to its viewer: 1 while none is missed, and steeply more
// as the share missed nears what a viewer will put up with. It is the one correction to the model by which
// Redundancy reckons, so a pair for which that model is wrong still gets what it needs.
class LossWeight {
 public:
  static constexpr float kMost = 60;

  // Each frame in turn, once its deadline has passed.
  void add(bool missed) {
    const int run = std::exchange(run_, missed ? std::min(run_, kLongestRun) + 1 : 0);
    if (frames_ < kSettlingFrames) {
      ++frames_;
      return;
    }
    const int counted = missed || run > kLongestRun ? 0 : run;
    share_missed_ = std::min(share_missed_ + (counted - share_missed_) / kMemoryFrames, kShareAtMost);
  }
  float value() const { return static_cast<float>(std::pow(kMost, share_missed_ / kShareAtMost)); }

 private:
  // Half of the 2% that a viewer puts up with, since misses come in clusters.
  static constexpr double kShareAtMost = 0.01;
  static constexpr double kMemoryFrames = 300;
  // More misses in a row are an outage or a queue, and repair symbols help with neither.
  static constexpr int kLongestRun = 3;
  // Routes and clocks are still settling, and misses then say nothing of the next.
  static constexpr int kSettlingFrames = 120;

  int frames_ = 0;
  int run_ = 0;  // of misses
  double share_missed_ = 0;
};

}  // namespace tidemesh
