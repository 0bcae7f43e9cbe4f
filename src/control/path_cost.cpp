#include "control/path_cost.h"

#include <cmath>

#include "base/ramp.h"

namespace tidemesh {
namespace {

// Frames arrive over a spread of ages, so misses set in before the typical one is late. This is what they
// cost when it arrives just at the deadline, and that falls by e for each of the other before it.
constexpr double kCostAtDeadline = 8;
constexpr double kShareOfDeadlinePerE = 0.08;
constexpr double kLatestThatCounts = 1.2;

// Few frames wait for repair.
constexpr double kWeightOfRoundTrip = 0.3;
// A repair that ends later than this share of the deadline starts to need parity or mixes in its place.
constexpr double kRepairFitsUntil = 0.65;
constexpr double kNoRepairFrom = 0.9;
// Those take upload too, and so do the needless requests of a long round trip.
constexpr double kCopiesInParity = 0.6;
constexpr double kCopiesPerRoundTrip = 0.5;
constexpr double kCostWithoutRepair = 0.25;

// The dead band: a move costs some frames twice, and a price is good to about a third of itself.
constexpr double kLeastGain = 0.06;
constexpr double kPriceNoise = 0.35;
// The share of the gap in load that one round of moves closes.
constexpr double kEagerness = 0.8;
// A gap between prices below this is no gap in load worth closing.
constexpr Cost kLowPrice = 0.15;
// A gain in delay of this much is the difference between playing and not, and cannot wait for its turn.
constexpr Cost kVitalGain = 2;

double without_repair(const PathTerms& path, Duration deadline) {
  return ramp(to_ms(path.arrival + path.round_trip) / to_ms(deadline), kRepairFitsUntil, kNoRepairFrom);
}

Cost cost_of_delay(const PathTerms& path, Duration deadline) {
  const double arrival = to_ms(path.arrival) / to_ms(deadline);
  const double round_trip = to_ms(path.round_trip) / to_ms(deadline);
  const double misses =
      kCostAtDeadline * std::exp((std::min(arrival, kLatestThatCounts) - 1) / kShareOfDeadlinePerE);
  const double no_repair = kCostWithoutRepair * without_repair(path, deadline);
  // A frame that meets a stall arrives about at its deadline.
  const double stalled = kCostAtDeadline * path.stalls;
  return arrival + misses + stalled + kWeightOfRoundTrip * round_trip + no_repair;
}

}  // namespace

Cost cost_of(const PathTerms& path, Duration deadline) {
  const double copies = 1 + kCopiesInParity * without_repair(path, deadline) +
                        kCopiesPerRoundTrip * to_ms(path.round_trip) / to_ms(deadline);
  return cost_of_delay(path, deadline) + path.price * copies;
}

Cost gain_of(const PathTerms& from, const PathTerms& to, Duration deadline) {
  return cost_of(from, deadline) - cost_of(to, deadline) - kLeastGain - kPriceNoise * from.price;
}

double chance_of_moving(const PathTerms& from, const PathTerms& to, Duration deadline) {
  const Cost gain = gain_of(from, to, deadline);
  if (gain <= 0) return 0;
  const Cost after = to.price + kLowPrice;
  const double before = load_at(after + cost_of(from, deadline) - cost_of(to, deadline));
  const double gap_in_load = (before - load_at(after)) / std::max(before, 1.0);
  const Cost in_delay = std::min(cost_of_delay(from, deadline) - cost_of_delay(to, deadline), gain);
  return kEagerness * gap_in_load + ramp(in_delay, 0, kVitalGain);
}

}  // namespace tidemesh
