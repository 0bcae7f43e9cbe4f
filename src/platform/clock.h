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

// The clock that a node times frames by. No time daemon can step it or slew it, and it runs on while the lid
// is closed, so a frame from before a sleep is seen to be late after it. It is one process's own: it begins
// at what api_now() reads, and parts from that by as much as that is slewed.
Instant host_now();

// The clock of the local API, which a node and its clients share. It is the same, but that it may be slewed.
Instant api_now();
// api_now() less host_now(), at one moment.
Duration api_lead();

// The system says that a time daemon keeps its wall clock right.
bool is_wall_clock_synchronised();

}  // namespace tidemesh
