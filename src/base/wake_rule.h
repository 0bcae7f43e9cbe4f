#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidemesh {

// How long a loaded node waits between turns, unless its user says otherwise.
inline constexpr Duration kUsualBatch = 2500us;

// Decides whether a host wakes its node for each datagram, or on a steady beat. The daemon and the simulator
// share it.
class WakeRule {
 public:
  explicit WakeRule(Instant now) : since_(now) {}

  bool batching() const { return batching_; }

  // After each turn. `batch` is the time between beats.
  void on_turn(Instant now, size_t datagrams, Duration batch) {
    wakes_ += std::max<size_t>(datagrams, 1);
    if (now - since_ < kWindow) return;
    batching_ = batch * static_cast<int64_t>(wakes_) > (now - since_) * kWakesPerBatch;
    since_ = now;
    wakes_ = 0;
  }

 private:
  static constexpr Duration kWindow = 100ms;
  // Batching begins where it at least halves the wake-ups.
  static constexpr int kWakesPerBatch = 2;

  Instant since_;
  size_t wakes_ = 0;  // those since then that there would have been without batching
  bool batching_ = false;
};

}  // namespace tidemesh
