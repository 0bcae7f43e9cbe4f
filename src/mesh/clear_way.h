#pragma once

#include <algorithm>
#include <array>

#include "mesh/corridor.h"

namespace tidemesh {

// A low end for the clock offset of a link that is never calm, because a transfer fills the way back. The
// empty way in takes at most half of any round trip, however much of that was spent in a queue. So while the
// way in is known to be clear, its quickest recent timing is no older than that. See
// journal/transfers-first.md.
class ClearWay {
 public:
  // `apparent` is that of the round trip's way in. `is_clear` is whether both the peer's uplink and this
  // node's downlink are: see HiddenQueue::is_clear.
  void add(double now, double apparent, double round_trip, bool is_clear) {
    if (now > added_at_ + kPeriodMs || !is_clear) {
      clear_since_ = period_began_ = now;
      periods_ = {};
    }
    added_at_ = now;
    if (now >= period_began_ + kPeriodMs) {
      period_began_ = now;
      periods_ = {Least{}, periods_[0], periods_[1]};
    }
    periods_[0] = {std::min(periods_[0].apparent, apparent + OffsetRange::kMostDrift * now),
                   std::min(periods_[0].round_trip, round_trip)};
    if (now < clear_since_ + kNewsLagsMs) return;
    low_at_ = now;
    low_ = std::ranges::min(periods_, {}, &Least::apparent).apparent -
           std::ranges::min(periods_, {}, &Least::round_trip).round_trip / 2 - kUnseenQueueMs / 2;
  }

  // A clock that runs away shows in the timings, but only for as long as no queue may hide it.
  double low(double now, double most_drift) const {
    return low_ - OffsetRange::kMostDrift * now -
           (most_drift - OffsetRange::kMostDrift) * (now - low_at_ + kNewsLagsMs);
  }

 private:
  // Some of the timings must be from before any queue that has yet to be told of.
  static constexpr double kNewsLagsMs = 1500;
  static constexpr double kPeriodMs = 1500;
  // One that is this short may pass for jitter.
  static constexpr double kUnseenQueueMs = 10;

  // Offsets are kept as of the link's first timing, had they fallen as fast as they can.
  struct Least {
    double apparent = OffsetRange::kUnbounded;
    double round_trip = OffsetRange::kUnbounded;
  };

  std::array<Least, 3> periods_;  // the latest first
  double low_ = -OffsetRange::kUnbounded;
  double low_at_ = 0;
  double period_began_ = 0;
  double clear_since_ = 0;
  double added_at_ = 0;
};

}  // namespace tidemesh
