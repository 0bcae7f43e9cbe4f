#pragma once

#include <algorithm>

#include "base/rate.h"

namespace tidemesh {

// For how long datagrams have been arriving back to back, at the quickest rate that the downlink has shown.
// None of them can have queued for longer than that, and that holds without any clock but this host's.
class BusyPeriod {
 public:
  void add(Instant arrived, size_t datagram_bytes) {
    const double bytes = static_cast<double>(datagram_bytes) + kHeaderBytes;
    const Duration gap = std::max(arrived - last_at_, Duration{1});
    last_at_ = arrived;
    quickest_ = std::max(quickest_, Rate::of(bytes, gap));
    if (Rate::of(bytes, gap) < quickest_ * kBackToBack) {
      since_ = arrived;
      datagrams_ = 0;
    }
    datagrams_ += datagrams_ < kFewestDatagrams;
  }

  Duration length(Instant now) const {
    return datagrams_ < kFewestDatagrams || now > last_at_ + kStaleAfter ? Duration{} : last_at_ - since_;
  }

 private:
  static constexpr double kHeaderBytes = 28;
  static constexpr double kBackToBack = 0.7;
  static constexpr int kFewestDatagrams = 6;
  static constexpr Duration kStaleAfter = 50ms;

  Rate quickest_ = Rate::from_kbps(100);
  Instant since_ = kLongAgo;
  Instant last_at_ = kLongAgo;
  int datagrams_ = 0;
};

}  // namespace tidemesh
