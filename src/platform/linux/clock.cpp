#include "platform/clock.h"

#include <sys/timex.h>

#include <algorithm>
#include <atomic>

namespace tidemesh {
namespace {

// Readings that are further apart than this had a wait for the core between them, and are taken again.
constexpr Duration kOneMoment = 20us;
constexpr int kMostTries = 8;

Duration reading_of(clockid_t clock) {
  timespec time;
  clock_gettime(clock, &time);
  return to_duration(time);
}

// No one clock of Linux is both unslewed and counts sleep. But CLOCK_BOOTTIME and CLOCK_MONOTONIC are slewed
// alike, so the first leads the second by just the time asleep.
Duration unslewed() {
  for (int tries = 1;; ++tries) {
    const Duration before = reading_of(CLOCK_MONOTONIC);
    const Duration raw = reading_of(CLOCK_MONOTONIC_RAW);
    const Duration boot = reading_of(CLOCK_BOOTTIME);
    const Duration after = reading_of(CLOCK_MONOTONIC);
    // A wait for the core between the readings can only make this early.
    if (after - before < kOneMoment || tries == kMostTries) return raw + boot - after;
  }
}

}  // namespace

Duration steady_now() { return reading_of(CLOCK_MONOTONIC); }

Instant host_now() {
  static const Instant zero = api_now() - unslewed();
  // The sum of several readings can go back by a few microseconds.
  static std::atomic<Instant> latest{kLongAgo};
  const Instant now = zero + unslewed();
  Instant seen = latest.load(std::memory_order_relaxed);
  while (seen < now && !latest.compare_exchange_weak(seen, now, std::memory_order_relaxed)) continue;
  return std::max(seen, now);
}

Instant api_now() { return Instant{reading_of(CLOCK_BOOTTIME)}; }

Duration api_lead() {
  for (int tries = 1;; ++tries) {
    const Instant before = api_now();
    const Instant host = host_now();
    if (api_now() - before < kOneMoment || tries == kMostTries) return before - host;
  }
}

bool is_wall_clock_synchronised() {
  timex state{};
  const int outcome = adjtimex(&state);
  return outcome >= 0 && outcome != TIME_ERROR;
}

}  // namespace tidemesh
