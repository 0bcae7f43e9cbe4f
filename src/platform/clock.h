#pragma once

#include <time.h>

#include "base/time.h"

namespace tidemesh {

inline Duration to_duration(const timespec& time) {
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec / 1000};
}

inline timespec to_timespec(Duration time) {
  return {time / 1s, static_cast<long>(std::chrono::nanoseconds{time % 1s}.count())};
}

inline Duration next_multiple(Duration after, Duration period) { return (after / period + 1) * period; }

// The clock to sleep by.
Duration steady_now();

// The one clock that a node and its clients share. Nobody can step it, and it runs on while the lid is
// closed, so a frame from before a sleep is seen to be late after it.
Instant host_now();

}  // namespace tidemesh
