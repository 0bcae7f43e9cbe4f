#include "platform/clock.h"

namespace tidemesh {
namespace {

Duration reading_of(clockid_t clock) {
  timespec time;
  clock_gettime(clock, &time);
  return to_duration(time);
}

}  // namespace

Duration steady_now() { return reading_of(CLOCK_MONOTONIC); }

Instant host_now() { return Instant{reading_of(CLOCK_BOOTTIME)}; }

}  // namespace tidemesh
