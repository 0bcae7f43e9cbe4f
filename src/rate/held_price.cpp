#include "rate/held_price.h"

#include <algorithm>

#include "rate/price.h"

namespace tidemesh {
namespace {

// In load, which is what the reserve is for. At the least, the uplink is full without any parity.
constexpr double kLeastShare = 0.6;
constexpr double kMostShare = 1.6;
constexpr double kCollapse = 0.5;  // acted on at once
constexpr Duration kConfirmation = 1s;
// For the measurement to take in what has changed.
constexpr Duration kFollowFor = 4s;
constexpr Duration kFollowsAfterNews = 2s;

}  // namespace

Rate HeldPrice::update(Instant now, Rate price, bool news) {
  const double share = load_ratio(price, held_);
  astray_since_ = share < kLeastShare || share > kMostShare ? std::min(astray_since_, now) : kNever;
  if (held_ == Rate{} || share < kCollapse || now - astray_since_ >= kConfirmation) {
    follows_until_ = now + kFollowFor;
  }
  if (news) follows_until_ = std::max(follows_until_, now + kFollowsAfterNews);
  if (now < follows_until_) held_ = price;
  return held_;
}

}  // namespace tidemesh
