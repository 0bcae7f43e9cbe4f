#pragma once

#include "base/datagram.h"
#include "estimate/byte_log.h"

namespace tidemesh {

// A probe leaves beside the pace, so the seconds that hold it could hold too much. This keeps what follows it
// within a limit. A node that is not busy never waits for it.
class ProbeDebt {
 public:
  void on_sent(Instant now, size_t packet_bytes) { sent_.add(now, packet_bytes); }
  void on_probe(Instant now, Rate limit) {
    probed_at_ = now;
    limit_ = limit;
  }
  // What was last sent left the host this much later than it was stamped, and so stays in the second longer.
  void left_late(Duration by) {
    const Instant at = sent_.last_at();
    if (by < lateness(at)) return;
    late_by_ = std::min(by, kMostLateness);
    late_until_ = at + kSecond + late_by_;
  }
  Rate sent_lately(Instant now) const { return Rate::of(sent_.between(now - second(now), now), 1s); }

  // When there is room for another datagram.
  Instant room_at(Instant now) const {
    const Instant until = probed_at_ + second(now);
    if (now >= until) return now;
    const double most = limit_.bytes_in(kUsed) - kMaxDatagramBytes - kIpv6UdpBytes;
    return std::clamp(sent_.since_when_at_most(most) + second(now), now, until);
  }

 private:
  // Both leave room for a host that sends late, and for the burst that makes up for it.
  static constexpr Duration kSecond = 1020ms;
  static constexpr Duration kUsed = 990ms;
  static constexpr Duration kMostLateness = 900ms;  // for which the log has room

  Duration lateness(Instant now) const { return now < late_until_ ? late_by_ : 0ms; }
  Duration second(Instant now) const { return kSecond + lateness(now); }

  ByteLog sent_;
  Duration late_by_{};
  Instant late_until_ = kLongAgo;
  Instant probed_at_ = kLongAgo;
  Rate limit_;
};

}  // namespace tidemesh
