#pragma once

#include <algorithm>
#include <cmath>

#include "mesh/clock_interval.h"
#include "mesh/drift_watch.h"

namespace tidemesh {

// A low end for the offset of an even link that assumes no steady drift, and so holds if a clock has just
// begun to run away. It falls as fast as DriftWatch allows, and each timing that shows no such fall puts it
// back. All is in milliseconds. See journal/bug-runaway-clock.md.
class UnseenRunaway {
 public:
  // A falling offset lengthens the way out. So does a queue, which can therefore only lower `least`.
  void add_out(FallingBound least, const DriftWatch& drift) { low_.raise(least, drift.fall_rate()); }

  // It shortens the way in, where a queue can hide it. So that way counts only while it keeps level, and then
  // an upload costs nothing. A transfer's queue passes through any level, but does not stay there.
  // `most` is the offset if this timing met no jitter, and `believed` is the most that it is taken to be.
  void add_in(FallingBound most, double jitter, double believed, const DriftWatch& drift) {
    const double at = most.since, rate = drift.fall_rate();
    std::shift_left(latest_.begin(), latest_.end(), 1);
    latest_.back() = most;
    double floor = most.low;
    for (const FallingBound& each : latest_) floor = std::min(floor, each.at(at, rate));
    peak_jitter_ = std::max(jitter, peak_jitter_ * kPeakKept);
    const double noise = kJitterRange * peak_jitter_;
    if (floor - noise > believed || !(std::abs(floor - level_) <= kLevelMs + noise)) {
      level_ = floor;
      level_since_ = at;
    }
    // Once the offset has fallen by a queue's length, that queue looks as if it had gone. But it still moves.
    const bool is_leap = floor - noise > low(at, drift) + kLeapMs;
    const double fall_shows_in = 2 * (kLevelMs + noise) / to_seconds(ClockInterval::kClocksPart);
    if (at > level_since_ + (is_leap ? std::max(kLevelForMs, fall_shows_in) : kLevelForMs / 2))
      add_out({at, floor - noise}, drift);
  }

  void restart() { low_ = {}; }
  double low(double now, const DriftWatch& drift) const { return low_.at(now, drift.fall_rate()); }

 private:
  static constexpr double kJitterRange = 3.5;  // times its mean change: 3 fell short on 3 seeds of 300
  static constexpr double kPeakKept = 0.99;    // for each timing: that mean has lulls
  static constexpr double kLeapMs = 10;        // the way out has not put the bound back for 2 s
  static constexpr double kLevelMs = 1;        // beyond the jitter
  static constexpr double kLevelForMs = 2000;

  FallingBound low_;
  std::array<FallingBound, 3> latest_;  // of the way in: one alone may lie far out in a heavy tail
  double level_ = 0;
  double level_since_ = 0;
  double peak_jitter_ = 0;
};

}  // namespace tidemesh
