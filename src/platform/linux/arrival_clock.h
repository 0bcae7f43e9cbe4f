#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidemesh {

// Turns the kernel's receive stamps, which are on the wall clock, into times on the host's clock.
//
// An arrival put too late looks like a little queueing, which the node expects. One put too early looks
// like an impossibly quick path, and would spoil a link's clock offset. So every doubt is settled late.
class ArrivalClock {
 public:
  // Call after each read of the socket, with `wall` read just before `now`.
  // `drained` says that the read left the socket empty.
  void after_read(Duration wall, Instant now, bool drained) {
    const Duration offset = wall - now.time_since_epoch();
    if (was_drained_) stepped_ = false;
    stepped_ |= std::chrono::abs(offset - offset_) > kLeastStep;
    was_drained_ = drained;
    offset_ = offset;
    now_ = now;
  }

  // For a datagram of that read.
  Instant arrival(Duration stamp) const {
    // What waited in the socket during a step may be stamped by either clock.
    return stepped_ ? now_ : std::min(Instant{stamp - offset_}, now_);
  }

 private:
  // Both clocks are slewed alike, so only a step, or a delay between the two readings, moves their offset.
  static constexpr Duration kLeastStep = 100us;

  Duration offset_{};
  Instant now_;
  bool stepped_ = false;
  bool was_drained_ = true;
};

}  // namespace tidemesh
