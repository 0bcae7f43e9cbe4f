#pragma once

#include <optional>
#include <vector>

#include "base/rate.h"

// The fair rate of some uplinks is the rate that every camera through them could have, if all had the same.
namespace tidemesh {

// The typical rate of the cameras whose symbols an uplink carries. The fastest count most, since the others
// are held back by something else.
class CarriedRate {
 public:
  void add(Rate camera, size_t bytes);
  // Forgets this share of what has been added.
  void fade(double share);
  // Zero if it has carried none.
  Rate rate() const { return Rate::from_kbps(weight_ > 0 ? weighted_kbps_ / weight_ : 0); }

 private:
  double weighted_kbps_ = 0;
  double weight_ = 0;
};

// Uplinks that share their work, taken as one.
struct PooledLoad {
  double load = 0;
  Rate carried;
};
struct UplinkReport {
  Rate capacity;
  double load = 0;
  Rate carried;
};
// All their load over all their capacity, which work that merely moves between them leaves unchanged. No one
// report can move it far, however false.
PooledLoad pooled(std::vector<UplinkReport> reports);

// For a camera that now sends at `own`. Load and rates rise and fall together, so the fair rate hardly moves
// when the sources respond to it. That is why the rule does not swing, however late they respond.
Rate fair_rate(Rate own, const PooledLoad& uplinks);

// What one copy of a camera takes of an uplink.
Rate with_overhead(Rate camera);
// The load of cameras at one rate, as a share of their load at another.
double load_ratio(Rate at, Rate against);
// The rate at which a camera makes `factor` times the load that it makes at `rate`.
Rate scaled_by_load(Rate rate, double factor);

// Of two rates, either of which may be missing.
std::optional<Rate> lower(std::optional<Rate> a, std::optional<Rate> b);

// Where a new camera starts, given the upload that the members claim and the number of copies that they want.
// It spares a meeting that is plainly short the overload that would otherwise have to show it.
Rate starting_rate(Rate upload, size_t copies, RateRange range);

}  // namespace tidemesh
