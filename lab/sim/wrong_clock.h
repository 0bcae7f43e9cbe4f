#pragma once

#include "scenario/cast.h"

namespace tidemesh::lab {

// One machine's clocks, against the true time since the start of the run.
class WrongClock {
 public:
  explicit WrongClock(ClockSpec spec)
      : at_start_(kUptime + spec.offset),
        drift_(spec.drift_ppm / 1e6),
        wall_offset_(spec.wall_offset()),
        wall_drift_(spec.wall_drift_ppm() / 1e6) {}

  // Less the date on which the run starts.
  Duration wall_reading(Duration at) const {
    return wall_offset_ + wall_step_ + at + scaled(at, wall_drift_);
  }
  void set_wall_step(Duration step) { wall_step_ = step; }

  // Of the host clock, which nobody can step or slew.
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
  Duration wall_offset_;
  double wall_drift_;
  Duration wall_step_{};
};

}  // namespace tidemesh::lab
