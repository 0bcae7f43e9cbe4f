#pragma once

#include <optional>
#include <vector>

#include "base/time.h"

namespace tidemesh {

// What acknowledgements have shown, over some stretch of time, of the way to a guest.
struct LineReport {
  struct Timing {
    Instant sent_at;
    Duration rtt;
  };

  std::optional<Duration> least_rtt;
  size_t delivered_bytes = 0;
  size_t lost_bytes = 0;  // each time that they were lost, or were dropped because the other end had no room
  std::vector<Timing> timings{};  // of each message that is too small to take any time on a line
};

}  // namespace tidemesh
