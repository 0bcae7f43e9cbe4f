#pragma once

#include <algorithm>
#include <utility>

#include "base/datagram.h"
#include "base/rate.h"

namespace tidemesh {

// Spaces datagrams so that no second holds more than the rate allows.
class Pacer {
 public:
  // `limit` is above zero.
  static Rate pace_for(Rate limit) {
    // A second can hold the pace, a full burst, and one datagram that began within it.
    const Rate one_datagram = Rate::of(kWideDatagramBytes + kIpv6UdpBytes, 1s);
    return std::max(limit * kShareOfLimit - one_datagram, limit * 0.1);
  }
  void set_limit(Rate limit) { set_limit(limit, limit); }
  // A key frame may leave at `peak`, if the line carries that, and is made up for afterwards.
  void set_limit(Rate limit, Rate peak) {
    pace_ = pace_for(limit);
    peak_ = std::max(pace_for(peak), pace_);
  }

  Rate pace() const { return pace_; }
  bool ready(Instant now) const { return now >= ready_at(); }
  Instant ready_at() const { return std::max(free_at_, paid_at_ - kMostDebt); }

  // Nothing is waiting, so the time until the next datagram is no sign of a late host.
  void rest() { backlogged_ = false; }

  void spend(Instant now, size_t packet_bytes) {
    if (now != spent_at_) measure_lateness(now);
    backlogged_ = true;
    const Duration burst = std::min(late_by_ + kLeastBurst, kMostBurst);
    // Rounded up, or a fast link's microseconds would go uncounted.
    free_at_ = std::max(free_at_, now - burst) + peak_.time_for(static_cast<double>(packet_bytes)) + 1us;
    if (peak_ > pace_) paid_at_ = std::max(paid_at_, now) + pace_.time_for(static_cast<double>(packet_bytes));
  }

  void hold_until(Instant at) { free_at_ = std::max(free_at_, at); }

  // What was last spent on left the host this much later than it was stamped. Without this, it and the burst
  // that makes up for the same stall could overfill a second between them.
  void left_late(Duration by) { free_at_ += std::max(by - kHarmlessLateness, Duration{}); }

 private:
  // Covers the burst, a drifting clock, and a host that is harmlessly late in sending.
  static constexpr double kShareOfLimit = 0.98;
  static constexpr Duration kHarmlessLateness = 9ms;
  // Lets a busy host, which wakes late, keep the link full. With 3 ms, waits for a core that averaged 2 ms
  // took a small daily call down to 78% on time, against 98.8% with this.
  static constexpr Duration kMostBurst = 10ms;
  // But a burst waits in the modem, where nothing can overtake it. So it is no longer than the host is late.
  static constexpr Duration kLeastBurst = 1ms;
  // How far the peak may run ahead of the pace. With a sixth to spare, that lasts for a tenth of a second.
  static constexpr Duration kMostDebt = 18ms;
  static constexpr int kLatenessFades = 100;  // by a millisecond in this many

  void measure_lateness(Instant now) {
    late_by_ = std::max(late_by_ - (now - std::exchange(spent_at_, now)) / kLatenessFades, Duration{});
    if (backlogged_) late_by_ = std::clamp(now - ready_at(), late_by_, kMostBurst);
  }

  Rate pace_;
  Rate peak_;
  Instant paid_at_ = kLongAgo;  // when all that was sent would have left at the pace
  Instant free_at_ = kLongAgo;
  Instant spent_at_ = kLongAgo;
  Duration late_by_{};
  bool backlogged_ = false;
};

}  // namespace tidemesh
