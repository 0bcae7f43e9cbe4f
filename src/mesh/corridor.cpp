#include "mesh/corridor.h"

#include <algorithm>
#include <cmath>

namespace tidemesh {
namespace {

constexpr double kMostDrift = OffsetRange::kMostDrift;

}  // namespace

OffsetRange OffsetRange::aged_to(double later) const {
  const double span = later - at;
  const double wander = kDriftWanderPerMs * span;
  return {later, low + (least_drift - wander / 2) * span, high + (most_drift + wander / 2) * span,
          std::max(least_drift - wander, -kMostDrift), std::min(most_drift + wander, kMostDrift)};
}

OffsetRange OffsetRange::joined(const OffsetRange& other) const {
  return {at, std::min(low, other.low), std::max(high, other.high), std::min(least_drift, other.least_drift),
          std::max(most_drift, other.most_drift)};
}

void Corridor::Wall::add(Point point) {
  // Edges that are steeper than any drift can bound nothing.
  const auto outdoes = [](Point a, Point b) {
    return a.apparent <= b.apparent - kMostDrift * std::abs(a.at - b.at);
  };
  if (size_ > 0 && outdoes(corners_[size_ - 1], point)) return;
  for (; size_ > 0; --size_) {
    const Point last = corners_[size_ - 1];
    if (outdoes(point, last)) continue;
    if (size_ == 1) break;
    const Point before = corners_[size_ - 2];
    if ((last.apparent - before.apparent) * (point.at - last.at) <
        (point.apparent - last.apparent) * (last.at - before.at)) {
      break;
    }
  }
  if (size_ == corners_.size()) {
    std::shift_left(corners_.begin(), corners_.end(), 1);
    --size_;
  }
  corners_[size_++] = point;
}

// Of the highest line with that slope that passes under every corner.
double Corridor::Wall::height(double at, double slope) const {
  double least = OffsetRange::kUnbounded;
  for (const Point& corner : corners()) least = std::min(least, corner.apparent + slope * (at - corner.at));
  return least;
}

void Corridor::add(Way way, double at, double apparent) {
  walls_[index(way)].add({at, apparent});
  const std::span<const Point> in = walls_[0].corners();
  const std::span<const Point> out = walls_[1].corners();
  if (in.empty() || out.empty()) return;

  // As the drift rises, the corner that is touched moves later on the wall in and earlier on the wall out.
  // The corridor widens until they cross.
  const auto edge = [](Point a, Point b) { return (b.apparent - a.apparent) / (b.at - a.at); };
  drift_ = -kMostDrift;
  for (size_t i = 0, o = out.size() - 1; in[i].at < out[o].at;) {
    const double next_in = i + 1 < in.size() ? edge(in[i], in[i + 1]) : kMostDrift;
    const double next_out = o > 0 ? -edge(out[o - 1], out[o]) : kMostDrift;
    drift_ = std::min({next_in, next_out, kMostDrift});
    if (drift_ == kMostDrift) break;
    if (next_in < next_out) {
      ++i;
    } else {
      --o;
    }
  }
  round_trip_ = walls_[0].height(at, drift_) + walls_[1].height(at, -drift_);
}

double Corridor::excess(Way way, double at, double apparent) const {
  return apparent - walls_[index(way)].height(at, slope_of(way, drift_));
}

OffsetRange Corridor::range(const OffsetRange& known, double least_round_trip) const {
  const double now = known.at;
  OffsetRange range{now};
  if (round_trip_ == OffsetRange::kUnbounded) return range;
  least_round_trip = std::min(std::max(least_round_trip, 0.0), round_trip_);
  // Any timing in and any timing out add up to a round trip, give or take the drift between them.
  for (const Point& in : walls_[0].corners()) {
    for (const Point& out : walls_[1].corners()) {
      const double span = out.at - in.at;
      const double shortfall = least_round_trip - in.apparent - out.apparent;
      if (span > 0) range.least_drift = std::max(range.least_drift, shortfall / span);
      if (span < 0) range.most_drift = std::min(range.most_drift, shortfall / span);
    }
  }
  if (known.least_drift <= range.most_drift && range.least_drift <= known.most_drift) {
    range.least_drift = std::max(range.least_drift, known.least_drift);
    range.most_drift = std::min(range.most_drift, known.most_drift);
  }
  range.low = least_round_trip / 2 - walls_[1].height(now, -range.least_drift);
  range.high = walls_[0].height(now, range.most_drift) - least_round_trip / 2;
  return range;
}

}  // namespace tidemesh
