#pragma once

#include <algorithm>

#include "base/rate.h"

namespace tidemesh::pod {

// What a relay's uplink carries. A page cannot know that, and offers the same on any line. So the host goes
// by the copies that are not in time, which a line shows long before it is full.
class RelayLine {
 public:
  void set_offer(Rate offer) { offer_ = offer; }
  bool is_offered() const { return offer_ > Rate{}; }
  // The most that it is given in any second.
  Rate allowed() const { return offer_ * share_; }
  // At which a burst leaves it.
  Rate speed() const { return allowed() * kSpeedOverAllowed; }

  void note_copy(bool came) {
    missed_ += !came;
    if (++copies_ < kCopiesThatTell) return;
    const double missed = static_cast<double>(missed_) / copies_;
    if (missed > kTooMany) share_ = std::max(share_ * std::max(1 - missed, kDeepestCut), kLeastShare);
    if (missed < kFew) share_ = std::min(share_ * kGrowth, 1.0);
    copies_ = missed_ = 0;
  }
  // Or one that is given nothing would stay so.
  void note_time(Duration passed) {
    share_ = std::min(share_ * (1 + kGrowthPerSecond * to_seconds(passed)), 1.0);
  }

 private:
  static constexpr double kSpeedOverAllowed = 2;
  // One lost order is up to eleven copies, and must not tell.
  static constexpr int kCopiesThatTell = 64;
  static constexpr double kTooMany = 0.25;
  static constexpr double kFew = 0.12;
  static constexpr double kDeepestCut = 0.3;
  static constexpr double kLeastShare = 0.02;
  static constexpr double kGrowth = 1.03;
  static constexpr double kGrowthPerSecond = 0.02;

  Rate offer_;
  double share_ = 1;
  int copies_ = 0;
  int missed_ = 0;
};

}  // namespace tidemesh::pod
