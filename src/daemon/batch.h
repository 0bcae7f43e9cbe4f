#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidemesh {

// How long a loaded node waits between turns. On a machine that is nearly full it wakes half as often, which
// saves a seventh of its work.
class Batch {
 public:
  explicit Batch(Duration usual) : usual_(usual) {}

  Duration length() const { return crowded_ ? 2 * usual_ : usual_; }
  // By what share of that longer wait turns still begin late. Zero on a machine with room.
  double crowding() const { return crowded_ ? lateness_ : 0; }
  // Even that wait has not been enough.
  bool overrun() const { return crowding() > kOverrunAbove; }

  // For each turn by the metronome, which began this long after its beat.
  void on_turn(Duration late) {
    lateness_ += (std::min(to_ms(late) / to_ms(length()), kLongestCounted) - lateness_) / kMemory;
    since_overrun_ = overrun() ? 0s : since_overrun_ + length();
    if (crowded_ && since_overrun_ < kOverrunLasts) return;
    if (crowded_ ? lateness_ >= kRoomyBelow : lateness_ <= kCrowdedAbove) return;
    crowded_ = !crowded_;
    lateness_ = (kCrowdedAbove + kRoomyBelow) / 2;  // the new length is judged afresh
  }

 private:
  // Nodes overslept by 0.12 ms on a machine that was 65% busy, and 0.23 at 85%.
  static constexpr double kCrowdedAbove = 0.2;
  static constexpr double kRoomyBelow = 0.06;
  // With 0.5, a machine that was 94% busy kept its full rates, and played 77 to 93% of frames.
  static constexpr double kOverrunAbove = 0.3;
  // The room that follows an overrun was bought with lower rates, which should come back first.
  static constexpr Duration kOverrunLasts = 10s;
  // With these two, a pause is not taken for a crowd.
  static constexpr double kLongestCounted = 2;
  static constexpr double kMemory = 128;

  Duration usual_;
  double lateness_ = 0;  // as a share of the length
  Duration since_overrun_ = kOverrunLasts;
  bool crowded_ = false;
};

}  // namespace tidemesh
