#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "base/rate.h"

namespace tidemesh {

// How many bytes passed between any two moments of the last two seconds, to half a millisecond.
class ByteLog {
 public:
  static constexpr Duration kMemory = 2s;

  void add(Instant now, size_t bytes) {
    if (marks_.empty() || now - marks_.back().at >= kGrain) marks_.push_back({now, total_});
    total_ += bytes;
    last_at_ = now;
    while (marks_.front().at < now - kMemory) marks_.pop_front();
  }

  // The last so many that were added really passed this much later.
  void postpone(size_t bytes, Duration by) {
    last_at_ += by;
    marks_.push_back({last_at_, total_ - bytes});
  }

  // After `from`, up to and including `to`.
  double between(Instant from, Instant to) const { return static_cast<double>(through(to) - through(from)); }
  Rate rate(Instant from, Instant to) const { return Rate::of(between(from, to), to - from); }
  double total() const { return static_cast<double>(total_); }
  // The earliest moment after which no more than so many have passed.
  Instant since_when_at_most(double bytes) const {
    const auto after = std::ranges::partition_point(
        marks_, [&](const Mark& mark) { return static_cast<double>(total_ - mark.total_before) > bytes; });
    return after == marks_.begin() ? kLongAgo : std::prev(after)->at + kGrain;
  }
  Instant last_at() const { return last_at_; }

 private:
  static constexpr Duration kGrain = 500us;

  struct Mark {
    Instant at;
    uint64_t total_before;
  };

  uint64_t through(Instant at) const {
    const auto next = std::ranges::upper_bound(marks_, at, {}, &Mark::at);
    return next == marks_.end() ? total_ : next->total_before;
  }

  std::deque<Mark> marks_;
  uint64_t total_ = 0;
  Instant last_at_ = kLongAgo;
};

}  // namespace tidemesh
