#pragma once

#include <atomic>

#include "platform/clock.h"

namespace tidemesh::lab {

// True time: how long ago the scenario began. Any thread may read it.
class TrueClock {
 public:
  explicit TrueClock(Instant zero = api_now()) : zero_(zero) {}

  Duration now() const { return at(api_now()); }
  Duration at(Instant on_this_host) const { return on_this_host - zero(); }

  Instant zero() const { return zero_.load(std::memory_order_relaxed); }
  // With several hosts it is nudged all through a run, so a reading can be microseconds before the last.
  void set_zero(Instant zero) { zero_.store(zero, std::memory_order_relaxed); }

 private:
  std::atomic<Instant> zero_;
};

}  // namespace tidemesh::lab
