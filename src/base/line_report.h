#pragma once

#include <optional>

#include "base/time.h"

namespace tidemesh {

// What acknowledgements have shown, over some stretch of time, of the way to a guest.
struct LineReport {
  std::optional<Duration> least_rtt;
  size_t delivered_bytes = 0;
  size_t lost_bytes = 0;  // each time that they were lost, or were dropped because the other end had no room
};

}  // namespace tidemesh
