#pragma once

#include "scenario/cast.h"

namespace tidemesh::lab {

// One machine's monotonic clock, against the true time since the start of the run.
class WrongClock {
 public:
  explicit WrongClock(ClockSpec spec) : at_start_(kUptime + spec.offset), drift_(spec.drift_ppm / 1e6) {}

  Instant reading(Duration at) const { return at_start_ + at + scaled(at, drift_); }

  // The true time by which the clock reads `instant`, give or take a microsecond but never before.
  Duration when(Instant instant) const {
    const Duration elapsed = instant - at_start_;
    Duration at = elapsed - scaled(elapsed, drift_ / (1 + drift_));
    if (reading(at) < instant) at += 1us;
    return at;
  }

 private:
  // Keeps readings above zero, as a real monotonic clock's are.
  static constexpr Duration kUptime = 240h;

  static Duration scaled(Duration d, double factor) {
    return Duration{static_cast<int64_t>(static_cast<double>(d.count()) * factor)};
  }

  Instant at_start_;
  double drift_;
};

}  // namespace tidemesh::lab
