#include "control/encoder_meter.h"

#include <algorithm>
#include <ranges>

#include "base/smoothing.h"

namespace tidemesh {
namespace {

constexpr Duration kLatest = 2s;  // that an encoder may follow
constexpr Duration kWindow = 400ms;
constexpr Duration kOvershootMemory = 5s;
constexpr double kCalm = 1.1;

}  // namespace

void EncoderMeter::update(Instant now, Rate target) {
  const Duration elapsed = given_.empty() ? Duration{} : now - given_.back().at;
  given_.push_back({now, target});
  while (given_.front().at < now - kLatest) given_.pop_front();
  const auto [lowest, highest] = std::ranges::minmax(given_ | std::views::transform(&Given::target));
  highest_ = highest;

  const Rate output = frames_.rate(now - kWindow, now);
  if (output > Rate{} && highest < lowest * kCalm) {
    overshoot_ += (output / target - overshoot_) * weight_of(elapsed, kOvershootMemory);
  }
  // Only ever towards the target. Key frames would otherwise pull it back, and prices 7% up, for 2 s.
  const Rate before = std::clamp(following_, lowest, highest);
  following_ = std::clamp(output * (1 / overshoot_), std::min(before, target), std::max(before, target));
}

}  // namespace tidemesh
