#pragma once

#include <algorithm>

#include "base/smoothing.h"

namespace tidemesh {

// The mean of a queue, at its height in the last few seconds. It is slow to fall, since whatever has been
// held back to shorten the queue would fill it again.
struct HeldMean {
  double mean_ms = 0, held_ms = 0;

  void add(Duration elapsed, Duration queue, Duration longest_counted) {
    mean_ms = std::lerp(mean_ms, to_ms(std::clamp(queue, {}, longest_counted)), weight_of(elapsed, 700ms));
    held_ms = std::max(mean_ms, held_ms * (1 - weight_of(elapsed, 4s)));
  }
};

}  // namespace tidemesh
