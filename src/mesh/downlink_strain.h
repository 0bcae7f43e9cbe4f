#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/time.h"

namespace tidemesh {

// The queue that is usual on this node's downlink, though it comes and goes. Quick to rise and slow to fall,
// since whatever is held back to shorten it would fill it again.
class DownlinkStrain {
 public:
  // One datagram's delay above the least on its link, and for how long they have been coming back to back.
  void add(Instant now, Duration queued, Duration busy_for) {
    std::shift_right(recent_.begin(), recent_.end(), 1);
    recent_.front() = queued;
    // Jitter and the senders' own queues are not in every sample. But a path that has grown is, for a while.
    const Duration delay = std::clamp(std::ranges::min(recent_), Duration{}, kMostDelay);
    const Duration seen = std::clamp(busy_for, delay, kLongest);
    const double elapsed = to_seconds(now - std::exchange(sampled_at_, now));
    mean_ms_ += (to_ms(seen) - mean_ms_) * std::min(elapsed / kMeanOverS, 1.0);
    strain_ms_ = std::max(mean_ms_, strain_ms_ * (1 - std::min(elapsed / kFadesOverS, 1.0)));
  }

  Duration usual() const { return from_ms(strain_ms_); }

 private:
  static constexpr Duration kMostDelay = 8ms;
  static constexpr Duration kLongest = 25ms;
  static constexpr double kMeanOverS = 0.7;
  static constexpr double kFadesOverS = 4;

  std::array<Duration, 5> recent_{};
  Instant sampled_at_ = kLongAgo;
  double mean_ms_ = 0;
  double strain_ms_ = 0;
};

}  // namespace tidemesh
