#include "files/throttle.h"

#include <utility>

namespace tidemesh::files {
namespace {

constexpr Duration kBearableQueue = 10ms;
constexpr Duration kCutTakes = 300ms;  // to show in the measurements
constexpr double kCut = 0.5;
// In a round. The queue that builds up before it shows grows with this, and as the square of the round trip.
constexpr double kGrowth = 0.04;
constexpr Duration kPromptUpTo = 150ms;
constexpr Rate kGrowsAsIfAtLeast = Rate::from_kbps(200);
// Around the rate that was too much.
constexpr double kWaryGrowth = 0.004;
constexpr double kWaryFrom = 0.6;
constexpr double kWaryTo = 1.1;

}  // namespace

void Throttle::update(Instant now, Duration queue, Rate used, Duration rtt) {
  used_ = std::max(used, used_ * 0.9);
  if (std::min(std::exchange(queue_, queue), queue) > kBearableQueue) {
    if (now < cut_at_ + kCutTakes + rtt) return;
    const Rate met_at = std::min(rate_, used_);
    if (now > std::exchange(cut_at_, now) + 3 * (kCutTakes + rtt)) too_much_ = met_at;
    rate_ = std::max(met_at * kCut, kLeast);
  } else if (queue <= kBearableQueue / 2 && used_ > rate_ * 0.7) {
    const bool is_wary = rate_ > too_much_ * kWaryFrom && rate_ < too_much_ * kWaryTo;
    const double lag = std::max(to_ms(rtt) / to_ms(kPromptUpTo), 1.0);
    const double growth = (is_wary ? kWaryGrowth : kGrowth) / (lag * lag);
    rate_ = std::min(rate_ + std::max(rate_, kGrowsAsIfAtLeast) * growth, most_);
  }
}

}  // namespace tidemesh::files
