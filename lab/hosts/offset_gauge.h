#pragma once

#include <algorithm>
#include <deque>

#include "base/time.h"

namespace tidemesh::lab {

// How far another host's clock is ahead of this one's, from exchanges of readings as in NTP.
class OffsetGauge {
 public:
  struct Estimate {
    Duration offset{};
    Duration one_way{};  // half the round trip, and so the most by which the offset can be wrong
  };

  // The two in the middle are on the other host's clock.
  void add(Instant asked, Instant heard, Instant answered, Instant answer_heard) {
    if (samples_.size() == kWindow) samples_.pop_front();
    const Duration one_way = ((answer_heard - asked) - (answered - heard)) / 2;
    samples_.push_back({heard - asked - one_way, one_way});
  }

  size_t samples() const { return samples_.size(); }
  // The quickest of the recent exchanges, which queued least. There must have been one.
  Estimate best() const { return std::ranges::min(samples_, {}, &Estimate::one_way); }

 private:
  // Two seconds of beats, in which two clocks 50 ppm apart move by 0.1 ms.
  static constexpr size_t kWindow = 100;
  std::deque<Estimate> samples_;
};

}  // namespace tidemesh::lab
