#include "mesh/clear_way.h"

#include <algorithm>

namespace tidemesh {
namespace {

// Some of the timings must be from before any queue that has yet to be told of.
constexpr double kNewsLagsMs = 1500;
constexpr double kPeriodMs = 1500;
// One that is this short may pass for jitter.
constexpr double kUnseenQueueMs = 10;
// The way in keeps level while its floor rises no faster than two poor crystals part, and by no longer step.
constexpr double kLevelDrift = 0.0005;
constexpr double kUnseenStepMs = 5;
constexpr double kRunawayMargin = 2;

}  // namespace

void ClearWay::add(double now, double apparent, double round_trip, bool is_clear) {
  follow_floor(now, apparent, round_trip);
  if (now > added_at_ + kPeriodMs || !is_clear) {
    clear_since_ = period_began_ = now;
    periods_ = {};
    fall_ = OffsetRange::kUnbounded;
  }
  added_at_ = now;
  if (now >= period_began_ + kPeriodMs) {
    // A queue that has yet to be told of can hide a fall in the latest period, but not in the one before.
    const auto& [latest, before, first] = periods_;
    if (first.apparent != OffsetRange::kUnbounded)
      fall_ =
          std::max({first.apparent - before.apparent, before.apparent - latest.apparent, 0.0}) / kPeriodMs;
    period_began_ = now;
    periods_ = {Least{}, periods_[0], periods_[1]};
  }
  periods_[0] = {std::min(periods_[0].apparent, apparent + OffsetRange::kMostDrift * now),
                 std::min(periods_[0].round_trip, round_trip)};
  if (now < clear_since_ + kNewsLagsMs) return;
  const double recent = std::ranges::min(periods_, {}, &Least::round_trip).round_trip;
  const double shortest = std::min(recent, base_round_trip_ + 2 * kUnseenStepMs);
  low_at_ = now;
  low_ = std::ranges::min(periods_, {}, &Least::apparent).apparent - shortest / 2 - kUnseenQueueMs / 2;
}

// A round trip from before the transfer, or from its lowest dip, holds for as long as the path does.
void ClearWay::follow_floor(double now, double apparent, double round_trip) {
  if (now >= met_floor_at_ + kNewsLagsMs) floor_ = base_round_trip_ = OffsetRange::kUnbounded;
  floor_ = std::min(floor_ + kLevelDrift * (now - added_at_), apparent);
  if (apparent > floor_ + kUnseenStepMs) return;
  met_floor_at_ = now;
  base_round_trip_ = std::min(base_round_trip_, round_trip);
}

double ClearWay::low(double now, double most_drift) const {
  const double runaway = most_drift - OffsetRange::kMostDrift;
  const double seen = std::min(kRunawayMargin * fall_, runaway);
  return low_ - OffsetRange::kMostDrift * now - runaway * (now - low_at_) - seen * kNewsLagsMs;
}

}  // namespace tidemesh
