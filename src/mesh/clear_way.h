#pragma once

#include <algorithm>
#include <array>

#include "mesh/corridor.h"

namespace tidemesh {

// A low end for the clock offset of a link that is never calm, because a transfer
// fills the way back. A queue there only lowers the middle of each round trip, and makes frames seem older
// than they are. So while the way in is known to have none, the lowest recent middle is safe.
// See journal/transfers-first.md.
class ClearWay {
 public:
  // `is_clear` is whether the peer's uplink and this node's downlink were both shown idle and still are,
  // while the way back has a queue.
  void add_middle(double now, double middle, bool is_clear) {
    if (now > added_at_ + kPeriodMs || !is_clear) clear_since_ = now;
    added_at_ = now;
    if (now >= period_began_ + kPeriodMs) {
      period_began_ = now;
      lowest_ = {OffsetRange::kUnbounded, lowest_[0]};
    }
    lowest_[0] = std::min(lowest_[0], middle + OffsetRange::kMostDrift * now);
    if (now >= clear_since_ + kNewsLagsMs) low_ = std::min(lowest_[0], lowest_[1]);
  }

  double low(double now) const { return low_ - OffsetRange::kMostDrift * now; }

 private:
  // So that some of the round trips are from before any queue that has yet to be told of.
  static constexpr double kNewsLagsMs = 1000;
  static constexpr double kPeriodMs = 1500;

  // Offsets are kept as of the link's first timing, had they fallen as fast as they can.
  std::array<double, 2> lowest_{OffsetRange::kUnbounded,
                                OffsetRange::kUnbounded};  // this period and the last
  double low_ = -OffsetRange::kUnbounded;
  double period_began_ = 0;
  double clear_since_ = 0;
  double added_at_ = 0;
};

}  // namespace tidemesh
