#include "estimate/dispersion.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

// So many losses in a row, on different paths, are a full buffer.
constexpr size_t kOverflowRun = 5;
// On a real line, a few of a burst find room that has just come free.
constexpr int kOneSlipsIn = 10;
constexpr size_t kMostKnees = 48;
// A knee, or a lane that is unlike the others, must stand out by this many standard errors.
constexpr double kSignificant = 3;
constexpr double kLeastNoiseMs = 0.1;

struct Point {
  size_t lane;
  double bytes;  // of the probe, up to and including this datagram
  double ms;
};

// Least squares, with one slope and an intercept for each lane.
struct Fit {
  double xx = 0, xy = 0, yy = 0;
  int freedom = -1;

  double slope() const { return xy / xx; }
  double residual() const { return std::max(yy - xy * xy / xx, 0.0); }
  double variance() const { return std::max(residual() / freedom, kLeastNoiseMs * kLeastNoiseMs); }
  double error() const { return std::sqrt(variance() / xx); }
  bool is_valid() const { return freedom >= 2 && xx > 0; }
};

// Bytes count from the knee on.
Fit fit(std::span<const Point> points, double knee) {
  struct Sums {
    double n = 0, x = 0, y = 0;
  };
  std::vector<Sums> lanes;
  Fit result;
  for (const Point& point : points) {
    if (lanes.size() <= point.lane) lanes.resize(point.lane + 1);
    Sums& lane = lanes[point.lane];
    // Welford's update, since arrival times may be large numbers that differ little.
    const double x = std::max(point.bytes - knee, 0.0);
    const double dx = x - lane.x, dy = point.ms - lane.y;
    result.freedom += lane.n > 0;
    lane.x += dx / ++lane.n;
    lane.y += dy / lane.n;
    result.xx += dx * (x - lane.x);
    result.xy += dx * (point.ms - lane.y);
    result.yy += dy * (point.ms - lane.y);
  }
  return result;
}

// A lane that is unlike most has met something on its receiver's own line, or its receiver lies.
void drop_odd_lanes(std::vector<Point>& points, double knee) {
  std::vector<std::pair<size_t, Fit>> lanes;
  std::vector<double> speeds, variances;
  for (size_t lane = 0; lane <= std::ranges::max(points, {}, &Point::lane).lane; ++lane) {
    std::vector<Point> own;
    std::ranges::copy_if(points, std::back_inserter(own), [&](const Point& p) { return p.lane == lane; });
    const Fit alone = fit(own, knee);
    if (!alone.is_valid()) continue;
    lanes.emplace_back(lane, alone);
    speeds.push_back(-alone.slope());
    variances.push_back(alone.variance());
  }
  if (lanes.empty()) return;
  const double slope = -*median(speeds), variance = *median(variances);
  for (const auto& [lane, alone] : lanes) {
    const double by_chance = kSignificant * std::sqrt(2 * variance / alone.xx);
    // Nothing honest makes a lane quick, so only a gross difference that way is more than noise.
    const bool off = alone.slope() - slope > by_chance || slope - alone.slope() > 2 * by_chance;
    const bool noisy = alone.variance() > kSignificant * kSignificant * variance;
    if (off || noisy) std::erase_if(points, [lane](const Point& point) { return point.lane == lane; });
  }
}

// The index of the first point that met a queue.
size_t find_knee(std::span<const Point> points) {
  const Fit straight = fit(points, 0);
  Fit best = straight;
  size_t knee = 0;
  for (size_t at = 1; at + 1 < points.size(); at += divide_up(points.size(), kMostKnees)) {
    const Fit bent = fit(points, points[at].bytes);
    if (!bent.is_valid() || bent.slope() <= 0 || bent.residual() >= best.residual()) continue;
    best = bent;
    knee = at;
  }
  return straight.residual() - best.residual() > kSignificant * kSignificant * best.variance() ? knee : 0;
}

// A short queue leaves too few points for each lane to have an intercept. Those before the knee give them.
std::vector<Point> in_one_lane(std::span<const Point> points, size_t knee) {
  std::vector<Point> merged;
  for (const Point& point : points.subspan(knee + 1)) {
    std::vector<double> before;
    for (const Point& earlier : points.first(knee)) {
      if (earlier.lane == point.lane) before.push_back(earlier.ms);
    }
    if (const std::optional<double> intercept = median(std::move(before)))
      merged.push_back({0, point.bytes, point.ms - *intercept});
  }
  return merged;
}

}  // namespace

double bytes_of(std::span<const ProbeDatagram> probe) {
  double bytes = 0;
  for (const ProbeDatagram& datagram : probe) bytes += static_cast<double>(datagram.bytes);
  return bytes;
}

std::optional<double> bytes_before_overflow(std::span<const ProbeDatagram> probe) {
  const auto arrived = [](const ProbeDatagram& datagram) { return datagram.arrived.has_value(); };
  for (size_t at = 1; at + kOverflowRun <= probe.size(); ++at) {
    const auto rest = probe.subspan(at);
    if (!arrived(probe[at - 1]) || std::ranges::any_of(rest.first(kOverflowRun), arrived)) continue;
    if (std::ranges::count_if(rest, arrived) * kOneSlipsIn <= std::ssize(rest))
      return bytes_of(probe.first(at));
  }
  return std::nullopt;
}

std::optional<Dispersion> fit_dispersion(std::span<const ProbeDatagram> probe) {
  std::vector<Point> points;
  double bytes = 0;
  size_t run = 0;
  for (const ProbeDatagram& datagram : probe) {
    bytes += static_cast<double>(datagram.bytes);
    run = datagram.arrived ? 0 : run + 1;
    if (run == kOverflowRun) break;
    if (datagram.arrived) points.push_back({datagram.lane, bytes, to_ms(*datagram.arrived)});
  }
  if (!fit(points, 0).is_valid()) return std::nullopt;
  drop_odd_lanes(points, points[find_knee(points)].bytes);
  if (!fit(points, 0).is_valid()) return std::nullopt;

  const size_t knee = find_knee(points);
  const double burst_bytes = knee > 0 ? points[knee].bytes : 0;
  Dispersion result{.burst_bytes = burst_bytes,
                    .bytes = points.back().bytes - burst_bytes,
                    .overflowed = run == kOverflowRun};
  // The slope is taken from the queue alone, so that it does not rest on where exactly the knee is.
  Fit queued = fit(std::span{points}.subspan(knee), 0);
  if (!queued.is_valid()) queued = fit(in_one_lane(points, knee), 0);
  result.spread_ms = (queued.is_valid() ? queued : fit(points, burst_bytes)).slope() * result.bytes;
  result.error_ms = queued.is_valid() ? queued.error() * result.bytes : std::abs(result.spread_ms);
  return result;
}

}  // namespace tidemesh
