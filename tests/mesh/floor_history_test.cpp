#include "mesh/floor_history.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>

#include "base/random.h"

namespace tidemesh {
namespace {

using Queue = std::function<double(double seconds)>;  // in ms

double none(double) { return 0; }

// When that way is first shown to be idle, on a link with 2 ms of jitter whose clocks drift by 100 ppm.
std::optional<double> shown_idle_at(Way way, const Queue& in, const Queue& out, double seconds) {
  Random random{1};
  FloorHistory history;
  std::array<double, 2> least{1e9, 1e9};
  for (double at = 0; at < seconds; at += 0.1) {
    const std::array<double, 2> delays{20 + in(at) + random.between(0, 2),
                                       20 + out(at) + random.between(0, 2)};
    for (const Way each : {Way::in, Way::out}) {
      const size_t i = index(each);
      least[i] = std::min(least[i], delays[i]);
      history.add_one_way(each, from_ms(delays[i] + slope_of(each, 0.1) * at), from_ms(delays[i] - least[i]));
    }
    const bool completed = history.add_round_trip(Instant{from_seconds(at)}, from_ms(delays[0] + delays[1]),
                                                  from_ms(least[0] + least[1]), history.own_jitter());
    if (completed && history.shows_idle(way)) return at;
  }
  return std::nullopt;
}

// Cubic at 100 Mbit/s, from this far into a cycle of 16 s whose plateau is in the middle.
Queue cubic(double phase) {
  return [=](double at) { return 100 + 0.4 * std::pow(std::fmod(at + phase, 16) - 8, 3) * 0.12; };
}

TEST(FloorHistory, ShowsAnIdleLineBothWaysInEightSeconds) {
  for (const Way way : {Way::in, Way::out}) EXPECT_LT(shown_idle_at(way, none, none, 60).value_or(60), 8.2);
}

TEST(FloorHistory, TakesNoPartOfACubicCycleForAnIdleLine) {
  for (double phase = 0; phase < 16; phase += 0.25) {
    EXPECT_FALSE(shown_idle_at(Way::in, cubic(phase), none, 60)) << phase;
  }
}

TEST(FloorHistory, NorAQuickSawtoothThatDipsToTheSameLevelInEveryPeriod) {
  EXPECT_FALSE(shown_idle_at(
      Way::in, [](double at) { return 10 + 20 * std::fmod(at, 0.8); }, none, 60));
}

TEST(FloorHistory, ShowsOneWayIdleWhileTheOtherHasAQueue) {
  EXPECT_LT(shown_idle_at(Way::in, none, cubic(0), 60).value_or(60), 16.2);
  EXPECT_FALSE(shown_idle_at(Way::out, none, cubic(0), 60));
}

}  // namespace
}  // namespace tidemesh
