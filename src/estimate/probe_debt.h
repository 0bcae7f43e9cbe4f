#pragma once

#include <utility>

#include "base/cap_debt.h"
#include "base/datagram.h"
#include "estimate/byte_log.h"

namespace tidemesh {

// A probe leaves beside the pace, so the seconds that hold it could hold too much. This keeps what follows it
// within a limit. A node that is not busy never waits for it.
class ProbeDebt {
 public:
  void on_sent(Instant now, size_t packet_bytes) {
    if (now != sent_.last_at()) batch_bytes_ = 0;
    batch_bytes_ += packet_bytes;
    sent_.add(now, packet_bytes);
  }
  void on_probe(Instant now, Rate limit) {
    probed_at_ = now;
    limit_ = limit;
  }
  // For each datagram of a probe, if the user has given a cap.
  void charge(Instant now, size_t packet_bytes, Rate cap) {
    probes_.add(now, packet_bytes);
    const double bytes = probes_.between(now - kSecond, now);
    if (bytes <= cap.bytes_in(kLeftByThePace)) return;
    // Each run may be a datagram ahead of its pace, which leaves room for only one.
    owed_ = {now + kSecond, cap.time_for(bytes + kWideDatagramBytes + kIpv6UdpBytes)};
  }
  CapDebt owed() const { return owed_; }
  // What was last sent left the host this much later than it was stamped, and counts from then.
  void left_late(Duration by) {
    const size_t bytes = std::exchange(batch_bytes_, 0);
    if (by < kHarmlessLateness || bytes == 0) return;
    if (probed_at_ == sent_.last_at()) probed_at_ += by;
    if (owed_.until == sent_.last_at() + kSecond) owed_.until += by;
    sent_.postpone(bytes, by);
  }
  Rate sent_lately(Instant now) const { return Rate::of(sent_.between(now - kSecond, now), 1s); }

  // When there is room for another datagram.
  Instant room_at(Instant now) const {
    const Instant until = probed_at_ + kSecond;
    if (now >= until) return now;
    const double most = limit_.bytes_in(kUsed) - kWideDatagramBytes - kIpv6UdpBytes;
    return std::clamp(sent_.since_when_at_most(most) + kSecond, now, until);
  }

 private:
  // Both leave room for a host that is harmlessly late in sending, and for the burst that makes up for it.
  static constexpr Duration kSecond = 1020ms;
  static constexpr Duration kUsed = 990ms;
  static constexpr Duration kHarmlessLateness = 5ms;
  static constexpr Duration kLeftByThePace = 20ms;  // of each second

  ByteLog sent_;
  size_t batch_bytes_ = 0;  // stamped with the latest moment, and not yet known to have left
  Instant probed_at_ = kLongAgo;
  Rate limit_;
  ByteLog probes_;
  CapDebt owed_;
};

}  // namespace tidemesh
