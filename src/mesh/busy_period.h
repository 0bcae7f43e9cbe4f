#pragma once

#include <algorithm>
#include <utility>

#include "base/datagram.h"
#include "base/rate.h"

namespace tidemesh {

// For how long datagrams have been arriving back to back, at the quickest rate that the downlink has lately
// shown. None of them can have queued for longer than that, and that holds without any clock but this host's.
class BusyPeriod {
 public:
  void add(Instant arrived, size_t datagram_bytes) {
    const Duration gap = std::max(arrived - std::exchange(last_at_, arrived), Duration{1});
    const Rate rate = Rate::of(static_cast<double>(datagram_bytes + kIpv4UdpBytes), gap);
    if (++counted_ % kRateMemory == 0) quickest_before_ = std::exchange(quickest_, kSlowestLink);
    quickest_ = std::max(quickest_, rate);
    if (rate < std::max(quickest_, quickest_before_) * kBackToBack) {
      since_ = arrived;
      datagrams_ = 0;
    }
    datagrams_ += datagrams_ < kFewestDatagrams;
  }

  Duration length(Instant now) const {
    return datagrams_ < kFewestDatagrams || now > last_at_ + kStaleAfter ? Duration{} : last_at_ - since_;
  }

 private:
  static constexpr Rate kSlowestLink = Rate::from_kbps(100);
  static constexpr uint32_t kRateMemory = 32;  // datagrams: a link can shrink
  static constexpr double kBackToBack = 0.7;
  static constexpr int kFewestDatagrams = 6;
  static constexpr Duration kStaleAfter = 50ms;

  Rate quickest_ = kSlowestLink;
  Rate quickest_before_;
  uint32_t counted_ = 0;
  Instant since_ = kLongAgo;
  Instant last_at_ = kLongAgo;
  int datagrams_ = 0;
};

}  // namespace tidemesh
