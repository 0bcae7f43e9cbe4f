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
  // `drained` says that the read left the socket empty. `slewed` is api_now() less `now`.
  void after_read(Duration wall, Instant now, bool drained, Duration slewed = {}) {
    const Duration offset = wall - now.time_since_epoch();
    if (was_drained_) stepped_ = false;
    stepped_ |= std::chrono::abs(offset - offset_ - (slewed - slewed_)) > kLeastStep;
    // A slew moves the offset while datagrams wait.
    least_offset_ = std::min(was_drained_ ? offset_ : least_offset_, offset);
    slewed_ = slewed;
    was_drained_ = drained;
    offset_ = offset;
    now_ = now;
  }

  // For a datagram of that read.
  Instant arrival(Duration stamp) const {
    // What waited in the socket during a step may be stamped by either clock.
    return stepped_ ? now_ : std::min(Instant{stamp - least_offset_}, now_);
  }

 private:
  // The wall clock and the API's are slewed alike, so only a step, or a delay between two readings, parts
  // them.
  static constexpr Duration kLeastStep = 100us;

  Duration offset_{};
  Duration least_offset_{};  // since the socket was last empty
  Duration slewed_{};
  Instant now_;
  bool stepped_ = false;
  bool was_drained_ = true;
};

}  // namespace tidemesh
