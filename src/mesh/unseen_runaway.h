#pragma once

#include <algorithm>
#include <cmath>

#include "mesh/corridor.h"
#include "mesh/peer.h"

namespace tidemesh {

// How low a link's offset could be by now, if one of its clocks had just begun to run away. Seeing a runaway
// takes seconds, and frames must not be late meanwhile. See journal/bug-runaway-clock.md.
//
// The bound falls all the time, and each timing that shows no such fall puts it back. All is in milliseconds.
class UnseenRunaway {
 public:
  // A falling offset lengthens the way out. So does a queue, which can therefore only lower `least`.
  void add_out(double at, double least) { low_ = std::max(low_, least + kFall * at); }

  // It shortens the way in, where a queue can hide it. So that way counts only while it keeps level, and then
  // an upload costs nothing. A transfer's queue passes through any level, but does not stay there.
  // `most` is the offset if this timing met no jitter, and `believed` is the most that it is taken to be.
  void add_in(double at, double most, double jitter, double believed) {
    peak_jitter_ = std::max(jitter, peak_jitter_ * kPeakKept);
    const double least = most - kJitterRange * peak_jitter_;
    if (least > believed) {
      queued_since_ = std::min(queued_since_, at);
      if (at <= queued_since_ + kQueueStandsMs) return;
      counts_from_ = at + kQueueStandsMs;
      level_since_ = at;
      return;
    }
    queued_since_ = OffsetRange::kUnbounded;
    if (std::abs(most - level_) > kLevelMs + kJitterRange * peak_jitter_) {
      level_ = most;
      level_since_ = at;
    }
    // Once the offset has fallen by a queue's length, that queue looks as if it had gone. But it still moves.
    const bool is_leap = std::isfinite(low_) && least > low(at) + kLeapMs;
    if (at >= counts_from_ && (!is_leap || at > level_since_ + kLevelForMs)) add_out(at, least);
  }

  double low(double now) const { return low_ - kFall * now; }

 private:
  static constexpr double kFall = to_seconds(ClockOffset::kSuddenRunaway);
  static constexpr double kQueueStandsMs = 1000;  // longer than a burst or a stall
  static constexpr double kJitterRange = 3.5;     // times its mean change: 3 fell short on 3 seeds of 300
  static constexpr double kPeakKept = 0.99;       // for each timing: that mean has lulls
  static constexpr double kLeapMs = 10;           // the way out has not put the bound back for 2 s
  static constexpr double kLevelMs = 1;           // beyond the jitter
  static constexpr double kLevelForMs = 2000;

  double level_ = 0;
  double level_since_ = 0;
  double peak_jitter_ = 0;
  double low_ = -OffsetRange::kUnbounded;  // as of time zero
  double queued_since_ = OffsetRange::kUnbounded;
  double counts_from_ = -OffsetRange::kUnbounded;
};

}  // namespace tidemesh
