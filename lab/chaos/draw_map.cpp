#include "chaos/draw_map.h"

#include <algorithm>
#include <complex>

namespace tidemesh::lab {
namespace {

// The fit that the agreed scenarios use.
constexpr double kMsPerKm = 0.0139;
constexpr double kMsBetweenCities = 11;

struct World {
  size_t regions;
  double width_km;
  double least_ms;  // between two regions, however near
};

World draw_world(Dice& dice, size_t peers) {
  const double kind = dice.between(0, 1);
  if (kind < 0.1) return {1, 0, 0};
  if (kind < 0.55) return {dice.count(2, 12), dice.between(1'000, 6'000), kMsBetweenCities};
  if (kind < 0.75) return {dice.count(3, 12), 18'000, kMsBetweenCities};
  return {std::clamp<size_t>(peers, 2, 40), dice.between(500, 5'000), 3};
}

}  // namespace

std::vector<std::vector<double>> draw_map(Dice& dice, size_t peers) {
  const World world = draw_world(dice, peers);
  const double inside_ms = dice.one_of({1.0, 2.0, 4.0, 4.0, 8.0});
  // Real routes are seldom straight, so going by way of a third region can be quicker.
  const double worst_detour = dice.one_of({1.0, 1.2, dice.harsh() ? 2.5 : 1.5});

  std::vector<std::complex<double>> places;
  std::vector rtt(world.regions, std::vector(world.regions, inside_ms));
  for (size_t a = 0; a < world.regions; ++a) {
    places.push_back({dice.between(0, world.width_km), dice.between(0, world.width_km / 2)});
    for (size_t b = 0; b < a; ++b) {
      const double km = std::abs(places[a] - places[b]) * dice.between(1, worst_detour);
      rtt[a][b] = rtt[b][a] = std::round(std::max(inside_ms, world.least_ms) + km * kMsPerKm);
    }
  }
  return rtt;
}

}  // namespace tidemesh::lab
