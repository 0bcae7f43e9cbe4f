#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidemesh {

// How long a loaded node waits between turns. Waking is a fifth of its work, so on a machine where it has to
// queue for a core each time, it wakes half as often.
class Batch {
 public:
  explicit Batch(Duration usual) : usual_(usual) {}

  Duration length() const { return crowded_ ? 2 * usual_ : usual_; }

  // After a wait of length() that nothing cut short, which in fact took `took`.
  void on_wait(Duration took) {
    overslept_ms_ += (to_ms(std::min(took - length(), kLongestCounted)) - overslept_ms_) / kMemory;
    crowded_ = overslept_ms_ > (crowded_ ? kRoomyBelowMs : kCrowdedAboveMs);
  }

 private:
  // Nodes overslept by 0.12 ms on a machine that was 65% busy, and 0.23 at 85%. With 1.5 here, a machine
  // stayed full.
  static constexpr double kCrowdedAboveMs = 0.5;
  static constexpr double kRoomyBelowMs = 0.3;
  // With these two, a pause is not taken for a crowd.
  static constexpr Duration kLongestCounted = 5ms;
  static constexpr double kMemory = 128;

  Duration usual_;
  double overslept_ms_ = 0;
  bool crowded_ = false;
};

}  // namespace tidemesh
