#pragma once

#include "judge/breaches.h"
#include "judge/tally.h"
#include "judge/timeline.h"

namespace tidemesh::lab {

// Eligible frames of one track at one receiver, or from one source, by the millisecond of their capture.
class FrameSeries {
 public:
  explicit FrameSeries(Duration end) : bins_(static_cast<size_t>(end / kBin) + 2) {}

  void add(Duration at, Tally frames) { bins_[bin_of(at) + 1] += frames; }
  // Call once, after the last add() and before the first within().
  void accumulate();
  Tally within(Span span) const;

 private:
  static constexpr Duration kBin = 1ms;
  size_t bin_of(Duration at) const { return std::clamp<int64_t>(at / kBin, 0, std::ssize(bins_) - 2); }

  std::vector<Tally> bins_;
};

// Promise 3's test on 2 s windows: those after each grace, and those from which recovery is timed.
class Recovery {
 public:
  Recovery(const Record& record, const Timeline& timeline);

  enum class End { receiver, source };
  void check(PeerIndex peer, End end, Track track, FrameSeries series, Breaches& breaches);
  void merge(const Recovery& other);

  // The worst time to recover, over the accidents in `window`, once every receiver and source is checked.
  std::optional<Duration> worst_time(Span window) const;

 private:
  // Recovery is timed from moments rounded down to this.
  static constexpr Duration kGrid = 10ms;

  const Record& record_;
  const Timeline& timeline_;
  std::vector<Spans> after_graces_;
  std::vector<bool> failing_;  // for each window's start on the grid: whether anyone's video fails in it
};

}  // namespace tidemesh::lab
