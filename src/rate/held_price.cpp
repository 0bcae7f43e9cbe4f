#include "rate/held_price.h"

#include <algorithm>

#include "rate/price.h"

namespace tidemesh {
namespace {

// In load, which is what the reserve is for.
constexpr double kLeastShare = 0.75;
constexpr double kMostShare = 1.35;
constexpr double kCollapse = 0.5;  // acted on at once
constexpr Duration kConfirmation = 1s;
// For the measurement to take in what has changed.
constexpr Duration kFollowFor = 5s;

}  // namespace

Rate HeldPrice::update(Instant now, Rate price) {
  const double share = load_ratio(price, held_);
  astray_since_ = share < kLeastShare || share > kMostShare ? std::min(astray_since_, now) : kNever;
  if (held_ == Rate{} || share < kCollapse || now - astray_since_ >= kConfirmation) moved_at_ = now;
  if (now - moved_at_ < kFollowFor) held_ = price;
  return held_;
}

}  // namespace tidemesh
