#pragma once

#include <algorithm>
#include <utility>

#include "base/smoothing.h"

namespace tidemesh {

// The share of the time for which what comes to this node is held up, in the network or for a core. Unlike a
// standing wait, it shows stalls. Slow senders are in it too, but they are in every neighbour's alike.
class Tail {
 public:
  // For each timing that arrives, with how much longer than the least it took.
  void on_timing(Duration queued) {
    ++timings_;
    late_timings_ += queued > kLateBeyond;
  }
  // For each turn by the metronome, which began this long after its beat.
  void on_turn(Duration late) { stalled_ += std::max(late - kLateBeyond, Duration{}); }
  void update(Duration elapsed) {
    const double weight = weight_of(elapsed, kMemory);
    timings_ *= 1 - weight;
    late_timings_ *= 1 - weight;
    const double stalled = std::min(to_ms(std::exchange(stalled_, {})) / to_ms(elapsed), 1.0);
    stalled_share_ = std::lerp(stalled_share_, stalled, weight);
  }

  double share() const { return std::min(late_timings_ / (timings_ + kPromptTimings) + stalled_share_, 1.0); }

 private:
  // About when a viewer begins to ask for what is only late.
  static constexpr Duration kLateBeyond = 10ms;
  static constexpr Duration kMemory = 6s;
  // It is taken to have had these as well, so that a few say little.
  static constexpr double kPromptTimings = 200;

  double timings_ = 0;
  double late_timings_ = 0;
  Duration stalled_{};  // since the last update
  double stalled_share_ = 0;
};

}  // namespace tidemesh
