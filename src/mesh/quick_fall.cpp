#include "mesh/quick_fall.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidemesh {
namespace {

// The least of n round trips may lie above the floor by this many times the jitter, over n.
constexpr double kJitterAllowance = 30;
// With twice as much, a new link under 2 ms of jitter was too slow to see a clock that gains 5%.
constexpr double kMostJitters = 4;
constexpr double kJitterMemory = 16;
constexpr double kLeastNoiseMs = 1;
constexpr double kAgainWithinMs = 2000;

}  // namespace

std::optional<double> QuickFall::add(Timing out, Timing in, double jitter) {
  add_round_trip(in.apparent + out.apparent);
  const double span = in.at - quickest_out_.at;
  const double fall = least_round_trip_ - (quickest_out_.apparent + in.apparent);
  const bool has_fallen = span > 0 && fall > allowed_drift_ * span + noise(jitter);
  if (has_fallen || out.apparent < quickest_out_.apparent + allowed_drift_ * (out.at - quickest_out_.at))
    quickest_out_ = out;
  // A path that shortens while a queue builds on the way out looks the same, but only once.
  if (!has_fallen || in.at > std::exchange(fell_at_, in.at) + kAgainWithinMs) return std::nullopt;
  return fall / span;
}

void QuickFall::add_round_trip(double round_trip) {
  least_round_trip_ = std::min(least_round_trip_, round_trip);
  const double change = std::abs(round_trip - std::exchange(latest_round_trip_, round_trip));
  if (++round_trips_ > 1) mean_change_ += (change - mean_change_) / std::min(round_trips_ - 1, kJitterMemory);
}

// A runaway adds to each way's jitter, and a queue to the round trip's.
double QuickFall::noise(double jitter) const {
  return kLeastNoiseMs +
         std::min(jitter, mean_change_) * std::clamp(kJitterAllowance / round_trips_, 1.0, kMostJitters);
}

}  // namespace tidemesh
