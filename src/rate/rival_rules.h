#pragma once

#include <algorithm>

#include "base/rate.h"

// Two other ways to set rates, for comparison: `--tune rate_rule=1` and `--tune rate_rule=2`.
namespace tidemesh {

enum class RateRule { explicit_rate, aimd, dual_price };

// Each source on its own: it hears only whether its relays are past their goal.
class AimdRule {
 public:
  AimdRule(RateRange range, double step_kbps_per_s)
      : range_(range), step_(step_kbps_per_s), rate_(range.max) {}

  // Call ten times a second.
  Rate update(Instant now, bool congested) {
    if (!congested) {
      rate_ = rate_ + Rate::from_kbps(step_ / 10);
    } else if (now - cut_at_ >= 500ms) {
      rate_ = rate_ * 0.85;
      cut_at_ = now;
    }
    return rate_ = std::clamp(rate_, range_.min, range_.max);
  }

 private:
  RateRange range_;
  double step_;
  Rate rate_;
  Instant cut_at_ = kLongAgo;
};

// Each gateway integrates its relays' excess load into a price, and a source sends at one over the highest.
class DualPriceRule {
 public:
  explicit DualPriceRule(double gain_per_s) : gain_(gain_per_s) {}

  // Call ten times a second.
  void update(double headroom) { price_ = std::max(1.0, price_ + gain_ * (1 / headroom - 1) / 10); }
  Rate rate(Rate ceiling) const { return ceiling * (1 / price_); }

 private:
  double gain_;
  double price_ = 1;
};

}  // namespace tidemesh
