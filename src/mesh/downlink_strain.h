#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/time.h"

namespace tidemesh {

// The queue that datagrams from all senders usually meet on their way here, though it comes and goes. It may
// be at a host or a network that many share, which no receiver's budget can see. Quick to rise and slow to
// fall, since whatever is held back to shorten it would fill it again.
class DownlinkStrain {
 public:
  // One datagram's delay above the least on its link.
  void add(Instant now, Duration queued) {
    std::shift_right(recent_.begin(), recent_.end(), 1);
    recent_.front() = queued;
    // Jitter and the senders' own queues are not in every sample. But a path that has grown is, for a while.
    const Duration delay = std::clamp(std::ranges::min(recent_), Duration{}, kMostDelay);
    const double elapsed = to_seconds(now - std::exchange(sampled_at_, now));
    mean_ms_ += (to_ms(delay) - mean_ms_) * std::min(elapsed / kMeanOverS, 1.0);
    strain_ms_ = std::max(mean_ms_, strain_ms_ * (1 - std::min(elapsed / kFadesOverS, 1.0)));
  }

  Duration usual() const { return from_ms(strain_ms_); }

 private:
  static constexpr Duration kMostDelay = 8ms;
  static constexpr double kMeanOverS = 0.7;
  static constexpr double kFadesOverS = 4;

  std::array<Duration, 5> recent_{};
  Instant sampled_at_ = kLongAgo;
  double mean_ms_ = 0;
  double strain_ms_ = 0;
};

}  // namespace tidemesh
