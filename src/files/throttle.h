#pragma once

#include <algorithm>

#include "base/rate.h"

namespace tidemesh::files {

// A rate that gives way to any queue, as LEDBAT's does (RFC 6817). A frame has no time to spare, so it bears
// a tenth of that queue, and stays for a while below the rate at which it met one.
class Throttle {
 public:
  Throttle(Rate first, Rate most) : rate_(std::clamp(first, kLeast, most)), most_(most) {}

  Rate rate() const { return rate_; }

  // Call once in each round that has a measurement: the shortest queue that was met, and the rate in use.
  void update(Instant now, Duration queue, Rate used, Duration rtt = {});

 private:
  // Somebody else's queue may never go.
  static constexpr Rate kLeast = Rate::from_kbps(24);

  Rate rate_;
  Rate most_;
  Rate used_;      // the most, lately
  Rate too_much_;  // at the latest cuts
  Duration queue_{};
  Instant cut_at_ = kLongAgo;
};

}  // namespace tidemesh::files
