#pragma once

#include <algorithm>
#include <cmath>

#include "base/datagram.h"
#include "base/rate.h"

namespace tidemesh {

// Holds a sender to the rate of spares that one subscriber has granted it: see DownlinkBudget. It is a token
// bucket, and the emptier that is, the more a spare must be worth. So what there is goes to the frames that
// need it most.
class SpareAllowance {
 public:
  void set_grant(Instant now, Rate grant) {
    settle(now);
    grant_ = grant;
    lapses_at_ = now + kGrantLasts;
  }

  // The share of its worth that a spare keeps, from 0 to 1.
  double discount(Instant now) const {
    if (!has_grant(now)) return 0;
    return std::exp(-kSteepness * std::max(owed_bytes(now) / depth_bytes() - kFreeShare, 0.0));
  }

  // How many of these spares may go. They are paid for.
  size_t take(Instant now, size_t spares, size_t packet_bytes) {
    settle(now);
    const double room_bytes = has_grant(now) ? std::max(depth_bytes() - owed_bytes_, 0.0) : 0;
    spares = std::min(spares, static_cast<size_t>(room_bytes) / packet_bytes);
    owed_bytes_ += static_cast<double>(spares * packet_bytes);
    return spares;
  }

 private:
  // A grant is renewed twice a second. A viewer whose line had just overflowed got no word out for 1.6 s.
  static constexpr Duration kGrantLasts = 800ms;
  // With half the steepness and half the least depth, key frames went bare, and a third more were missed.
  static constexpr double kSteepness = 16;
  static constexpr double kFreeShare = 0.1;
  static constexpr double kLeastDepthBytes = 6 * kMaxDatagramBytes;
  static constexpr Duration kDepth = 300ms;

  bool has_grant(Instant now) const { return grant_ > Rate{} && now <= lapses_at_; }
  double owed_bytes(Instant now) const {
    return std::max(owed_bytes_ - grant_.bytes_in(now - settled_at_), 0.0);
  }
  double depth_bytes() const {
    return std::min(kLeastDepthBytes, grant_.bytes_in(1s)) + grant_.bytes_in(kDepth);
  }
  void settle(Instant now) {
    owed_bytes_ = owed_bytes(now);
    settled_at_ = now;
  }

  Rate grant_;
  Instant lapses_at_ = kLongAgo;
  double owed_bytes_ = 0;
  Instant settled_at_ = kLongAgo;
};

}  // namespace tidemesh
