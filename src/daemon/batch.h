#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidemesh {

// How long a loaded node waits between turns. On a machine that is nearly full it wakes half as often, which
// saves a seventh of its work.
class Batch {
 public:
  explicit Batch(Duration usual) : usual_(usual) {}

  Duration length() const { return std::max(crowded_ ? 2 : 1, least_) * usual_; }
  // The node wants to be woken no more often than once in so many usual batches.
  void stretch_to(int least) { least_ = least; }

  // For each turn by the metronome, which began this long after its beat.
  void on_turn(Duration late) {
    lateness_ += (std::min(to_ms(late) / to_ms(length()), kLongestCounted) - lateness_) / kMemory;
    if (crowded_ ? lateness_ >= kRoomyBelow : lateness_ <= kCrowdedAbove) return;
    crowded_ = !crowded_;
    lateness_ = (kCrowdedAbove + kRoomyBelow) / 2;  // the new length is judged afresh
  }

 private:
  // Nodes overslept by 0.12 ms on a machine that was 65% busy, and 0.23 at 85%.
  static constexpr double kCrowdedAbove = 0.2;
  static constexpr double kRoomyBelow = 0.06;
  // With these two, a pause is not taken for a crowd.
  static constexpr double kLongestCounted = 2;
  static constexpr double kMemory = 128;

  Duration usual_;
  double lateness_ = 0;  // as a share of the length
  int least_ = 1;
  bool crowded_ = false;
};

}  // namespace tidemesh
