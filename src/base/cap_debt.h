#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidemesh {

// What a node's probes have taken of its cap ahead of time. The node makes up for that within the second. If
// it is stopped first, the next run must, or the two together would exceed the cap.
struct CapDebt {
  // No debt lasts for this long, so a later end is by the clock of an earlier boot.
  static constexpr Duration kLongest = 2s;

  Instant until = kLongAgo;  // no later second holds those probes
  Duration length{};         // in time at the cap's rate

  // How long a run that would start now must wait.
  Duration wait(Instant now) const {
    return until <= now || until > now + kLongest ? Duration{} : std::min(until - now, length);
  }
  bool operator==(const CapDebt&) const = default;
};

}  // namespace tidemesh
