#pragma once

#include <algorithm>
#include <utility>

#include "base/rate.h"

namespace tidemesh::pod {

// What a relay's uplink carries. A page cannot know that, and offers the same on any line. So it is given
// less when its copies miss while a queue stands on its line. Misses alone have many other causes: going by
// them, few-hosts served half as many pairs.
class RelayLine {
 public:
  void set_offer(Rate offer) { offer_ = offer; }
  bool is_offered() const { return offer_ > Rate{}; }
  // The most that it is given in any second.
  Rate allowed() const { return offer_ * share_; }
  // It has been found to carry less than that offer.
  bool is_thin() const { return share_ < 1; }
  // At which a burst leaves it.
  Rate speed() const { return allowed() * kSpeedOverAllowed; }
  // The share of its latest copies that did not come in time.
  double missed() const { return missed_; }

  void note_copy(bool came) { missed_ += ((came ? 0 : 1) - missed_) * kBlend; }
  // Call it several times a second, with the least queue that its round trips have met since the last call.
  void note_queue(Instant now, Duration queue) {
    const Duration passed = now - std::max(std::exchange(noted_at_, now), now - kMissesFadeIn);
    if (queue > kStandingQueue && missed_ > (is_thin() ? kTooManyIfThin : kTooMany) &&
        now > cut_at_ + kCutShowsIn) {
      share_ = std::max(share_ * kCut, kLeastShare);
      cut_at_ = now;
    }
    share_ = std::min(share_ * (1 + kGrowthPerSecond * to_seconds(passed)), 1.0);
    missed_ *= 1 - to_ms(passed) / to_ms(kMissesFadeIn);
  }

 private:
  static constexpr double kSpeedOverAllowed = 2;
  static constexpr double kBlend = 1.0 / 24;
  static constexpr Duration kMissesFadeIn = 500ms;
  static constexpr Duration kStandingQueue = 12ms;
  static constexpr double kTooMany = 0.2;
  // With no such difference, one run in twenty grew back until it overran a line.
  static constexpr double kTooManyIfThin = 0.1;
  static constexpr Duration kCutShowsIn = 150ms;
  static constexpr double kCut = 0.5;
  static constexpr double kLeastShare = 0.02;
  static constexpr double kGrowthPerSecond = 0.03;

  Rate offer_;
  double share_ = 1;
  double missed_ = 0;
  Instant noted_at_ = kLongAgo;
  Instant cut_at_ = kLongAgo;
};

}  // namespace tidemesh::pod
