#pragma once

#include <algorithm>

#include "scenario/cast.h"

namespace tidemesh::lab {

// A receiver that is handed its datagrams only at a steady beat, as by Wi-Fi that aggregates them or a
// network card that moderates its interrupts. The gaps between them then say nothing of the line's rate.
class Clumps {
 public:
  Clumps(Duration every, Random random)
      : every_(every), phase_(every > 0s ? Duration{random.below(every.count())} : 0s) {}

  // When a datagram that has come at `at` is handed over. Call it in the order of time.
  Duration release(Duration at) {
    if (every_ == 0s) return at;
    const Duration beat = at + (every_ - (at + phase_) % every_) % every_;
    return last_ = std::max(beat, last_ + kGap);
  }

 private:
  // About what the kernel takes for each of a batch.
  static constexpr Duration kGap = 3us;

  Duration every_;
  Duration phase_;
  Duration last_{};
};

}  // namespace tidemesh::lab
