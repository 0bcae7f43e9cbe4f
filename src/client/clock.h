#pragma once

#include <time.h>

#include "base/time.h"

namespace tidemesh {

inline Duration to_duration(const timespec& time) {
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec / 1000};
}

inline timespec to_timespec(Duration time) {
  return {time / 1s, std::chrono::nanoseconds{time % 1s}.count()};
}

// The clock to sleep by.
inline Duration steady_now() {
  timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return to_duration(time);
}

inline Duration next_multiple(Duration after, Duration period) { return (after / period + 1) * period; }

// The one clock that a node and its clients share. Nobody can step it, and unlike CLOCK_MONOTONIC it runs on
// while the lid is closed, so a frame from before a sleep is seen to be late after it.
inline Instant host_now() {
  timespec time;
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant{to_duration(time)};
}

}  // namespace tidemesh
