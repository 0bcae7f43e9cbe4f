#include <toml++/toml.h>

#include <sstream>

#include "chaos/dice.h"
#include "chaos/draw.h"

namespace tidemesh::lab {
namespace {

constexpr uint64_t kLopsidedDraws = 0x6c6f7000;  // even, so that a harsh seed stays harsh
constexpr uint64_t kWallClockDraws = 0x77616c00;
constexpr double kMostLopsidedMs = 150;

toml::array either_way(double most) { return toml::array{-most, most}; }

void tilt_paths(toml::table& scenario, Dice dice) {
  for (toml::node& group : *scenario["group"].as_array()) {
    if (!dice.chance(0.5)) continue;
    const double most_ms = std::round(dice.between(10, kMostLopsidedMs));
    group.as_table()->insert_or_assign("asymmetry_ms", toml::array{dice.one_of({0.0, most_ms}), most_ms});
  }
  toml::table& network = *scenario["network"].as_table();
  const size_t regions = network["regions"].as_array()->size();
  const double share = dice.one_of({0.0, 0.2, 0.5});
  toml::array slower;
  for (size_t from = 0; from < regions; ++from) {
    toml::array row;
    for (size_t to = 0; to < regions; ++to)
      row.push_back(from != to && dice.chance(share) ? std::round(dice.scale(5, kMostLopsidedMs)) : 0.0);
    slower.push_back(std::move(row));
  }
  network.insert("slower_ms", std::move(slower));
}

void set_wall_clocks_right(toml::table& scenario) {
  for (toml::node& group : *scenario["group"].as_array()) group.as_table()->insert("wall_error_ms", 0);
  if (toml::array* events = scenario["event"].as_array()) {
    for (toml::node& event : *events) {
      if (event.as_table()->contains("by_ms")) event.as_table()->insert_or_assign("by_ms", 0);
    }
  }
}

void set_wall_clocks_wrong(toml::table& scenario, Dice dice) {
  for (toml::node& group : *scenario["group"].as_array()) {
    group.as_table()->insert("wall_error_ms", either_way(dice.one_of({0, 10, 30, 100, 2'000})));
    if (dice.chance(0.3)) group.as_table()->insert("slew_ppm", either_way(dice.one_of({500, 5'000, 80'000})));
  }
  for (size_t steps = dice.count(0, 2); steps > 0; --steps) {
    scenario.insert("event", toml::array{});  // unless it has some already
    scenario["event"].as_array()->push_back(toml::table{{"at_s", std::round(dice.between(2, 20))},
                                                        {"do", "step_clock"},
                                                        {"who", toml::table{{"count", 1}}},
                                                        {"by_ms", either_way(dice.one_of({50, 1'000}))}});
  }
}

}  // namespace

std::string make_lopsided(std::string_view scenario, uint64_t seed, WallClocks walls) {
  toml::table table = toml::parse(scenario);
  tilt_paths(table, Dice{seed ^ kLopsidedDraws});
  if (walls == WallClocks::right) {
    set_wall_clocks_right(table);
  } else {
    set_wall_clocks_wrong(table, Dice{seed ^ kWallClockDraws});
  }
  std::ostringstream text;
  text << table << '\n';
  return text.str();
}

}  // namespace tidemesh::lab
