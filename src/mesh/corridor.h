#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <span>

namespace tidemesh {

enum class Way : uint8_t { in, out };
constexpr size_t index(Way way) { return static_cast<size_t>(way); }
// How fast that way's apparent delay grows, when the offset drifts like this.
constexpr double slope_of(Way way, double drift) { return way == Way::in ? drift : -drift; }

// Where a link's clock offset lies at one moment, and how fast it may be moving. As everywhere in a link's
// clock, times are in milliseconds, and `at` counts from its first timing.
struct OffsetRange {
  static constexpr double kUnbounded = std::numeric_limits<double>::infinity();
  static constexpr double kMostDrift = 2100e-6;      // two clocks, each up to 1,000 ppm out
  static constexpr double kDriftWanderPerMs = 2e-9;  // a crystal that warms up

  double at = 0;
  double low = -kUnbounded;
  double high = kUnbounded;
  double least_drift = -kMostDrift;
  double most_drift = kMostDrift;

  double width() const { return high - low; }
  double middle() const { return (low + high) / 2; }
  OffsetRange aged_to(double later) const;
  // True if either is. Both must be of the same moment.
  OffsetRange joined(const OffsetRange& other) const;
};

// Drawn against time, the offset is a straight line. Each timing in lies above it, and each timing out,
// negated, lies below it, by that timing's delay. This keeps the corridor between the two.
class Corridor {
 public:
  // `apparent` is arrival less sending, each on its own host's clock.
  void add(Way way, double at, double apparent);

  // The longest that the path's round trip can be: the corridor's width. Unbounded until both ways are timed.
  double round_trip() const { return round_trip_; }
  // How far from its wall a timing lies, for the drift that leaves the most room.
  double excess(Way way, double at, double apparent) const;
  // Every offset that fits the timings, if no round trip was shorter than this. Zero is always true.
  // It is of the same moment as `known`, whose drift it takes in unless the timings rule that out.
  OffsetRange range(const OffsetRange& known, double least_round_trip) const;

 private:
  struct Point {
    double at;
    double apparent;
  };
  // The lower convex hull of one way's timings, oldest first.
  class Wall {
   public:
    void add(Point point);
    double height(double at, double slope) const;
    std::span<const Point> corners() const { return {corners_.data(), size_}; }

   private:
    std::array<Point, 10> corners_{};
    size_t size_ = 0;
  };

  std::array<Wall, 2> walls_;
  double round_trip_ = OffsetRange::kUnbounded;
  double drift_ = 0;  // for which it is that wide
};

}  // namespace tidemesh
