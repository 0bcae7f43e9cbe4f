#include "control/fair_rate.h"

#include <algorithm>

#include "control/price.h"

namespace tidemesh {
namespace {

// A camera far faster than the rest is drawn towards them only so far, and so only where room is short.
constexpr double kLeastOwnShare = 0.85;
// What a camera costs at any rate: its frames' headers and signatures, and its share of speech and control.
constexpr Rate kFixedCost = Rate::from_kbps(80);
constexpr Rate kLeastRate = Rate::from_kbps(1);
constexpr double kMostHeadroom = 4;
// Work is shared out by load, so honest uplinks are seldom further apart than this.
constexpr double kMostOverMedian = 2;
// Of all the upload. A guess must not be what cuts a meeting that has one and a half times what it needs.
constexpr double kPlainlyShortAbove = 0.83;
// Below the goal, since routes are still forming.
constexpr double kLoadAtTheStart = 0.53;

}  // namespace

void CarriedRate::add(Rate camera, size_t bytes) {
  const double weight = camera.kbps() * static_cast<double>(bytes);
  weighted_kbps_ += weight * camera.kbps();
  weight_ += weight;
}

void CarriedRate::fade(double share) {
  const double kept = weight_ > 1 ? 1 - share : 0;
  weighted_kbps_ *= kept;
  weight_ *= kept;
}

PooledLoad pooled(std::vector<UplinkReport> reports) {
  if (reports.size() > 2) {
    std::ranges::partial_sort(reports, reports.begin() + 2, std::greater{}, &UplinkReport::capacity);
    reports[0].capacity = reports[1].capacity;
  }
  Rate capacity;
  for (const UplinkReport& report : reports) capacity = capacity + report.capacity;
  const auto weighted_median = [&](auto field) {
    std::ranges::sort(reports, {}, field);
    Rate below;
    return *std::ranges::find_if(reports, [&](const UplinkReport& report) {
      return (below = below + report.capacity) >= capacity * 0.5;
    }).*field;
  };
  if (capacity <= Rate{}) return {};

  const double most_load = kMostOverMedian * weighted_median(&UplinkReport::load);
  const Rate most_carried = std::max(weighted_median(&UplinkReport::carried), kFixedCost) * kMostOverMedian;
  Rate load;
  CarriedRate carried;
  for (const UplinkReport& report : reports) {
    const Rate here = report.capacity * std::min(report.load, std::max(most_load, 1.0));
    load = load + here;
    carried.add(std::min(report.carried, most_carried * 4), static_cast<size_t>(here.kbps()));
  }
  return {load / capacity, carried.rate()};
}

Rate fair_rate(Rate own, const PooledLoad& uplinks) {
  const double headroom = load_goal() / std::max(uplinks.load, load_goal() / kMostHeadroom);
  return scaled_by_load(std::max(uplinks.carried, own * kLeastOwnShare), headroom);
}

Rate with_overhead(Rate camera) { return camera + kFixedCost; }

double load_ratio(Rate at, Rate against) { return (at + kFixedCost) / (against + kFixedCost); }

Rate scaled_by_load(Rate rate, double factor) {
  return std::max((rate + kFixedCost) * factor - kFixedCost, kLeastRate);
}

std::optional<Rate> lower(std::optional<Rate> a, std::optional<Rate> b) {
  return a && b ? std::min(a, b) : a ? a : b;
}

Rate starting_rate(Rate upload, size_t copies, RateRange range) {
  const Rate demand = (range.max + kFixedCost) * static_cast<double>(std::max<size_t>(copies, 1));
  if (demand < upload * kPlainlyShortAbove) return range.max;
  return std::clamp(scaled_by_load(range.max, upload * kLoadAtTheStart / demand), range.min, range.max);
}

}  // namespace tidemesh
