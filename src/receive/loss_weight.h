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

  LossWeight() = default;
  // For all of a viewer's cameras together. One with forty has missed 2% of a second's frames before most of
  // its pairs have missed any.
  static LossWeight of_viewer() { return {kMemoryOfViewer, kUsualShareOfViewer}; }

  // Each frame in turn, once its deadline has passed.
  void add(bool missed) {
    const int run = std::exchange(run_, missed ? std::min(run_, kLongestRun) + 1 : 0);
    if (frames_ < kSettlingFrames) {
      ++frames_;
      return;
    }
    if (run > kLongestRun) frames_ = kSettlingFrames - kStragglers;
    const int counted = missed || run > kLongestRun ? 0 : run;
    share_missed_ =
        std::min(share_missed_ + (counted - share_missed_) / memory_frames_, usual_share_ + kShareAtMost);
  }
  // What was missed in an overload says nothing of what will be, once rates have been cut.
  void forget_misses() {
    share_missed_ = 0;
    run_ = 0;
  }
  float value() const {
    return static_cast<float>(std::pow(kMost, std::max(share_missed_ - usual_share_, 0.0) / kShareAtMost));
  }

 private:
  LossWeight(double memory_frames, double usual_share)
      : memory_frames_(memory_frames), usual_share_(usual_share) {}

  // Half of the 2% that a viewer puts up with, since misses come in clusters.
  static constexpr double kShareAtMost = 0.01;
  static constexpr double kMemoryFrames = 300;
  // Misses by chance, and those of a few bad pairs, are left to the pairs' own weights.
  static constexpr double kMemoryOfViewer = 1200;
  static constexpr double kUsualShareOfViewer = 0.005;
  // More misses in a row are an outage or a queue, and repair symbols help with neither.
  static constexpr int kLongestRun = 3;
  // Routes and clocks are still settling, and misses then say nothing of the next.
  static constexpr int kSettlingFrames = 120;
  // Nor do those of a camera's first second after an outage.
  static constexpr int kStragglers = 30;

  double memory_frames_ = kMemoryFrames;
  double usual_share_ = 0;
  int frames_ = 0;
  int run_ = 0;  // of misses
  double share_missed_ = 0;
};

}  // namespace tidemesh
