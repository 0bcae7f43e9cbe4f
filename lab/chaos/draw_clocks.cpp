#include <fmt/format.h>

#include "chaos/dice.h"
#include "chaos/draw.h"

namespace tidemesh::lab {
namespace {

constexpr double kDurationS = 26;

std::string draw_group(Dice& dice, std::string_view name, size_t count) {
  const double up_kbps = dice.scale(dice.harsh() ? 500 : 2'000, 50'000);
  const double down_kbps = dice.scale(dice.harsh() ? 800 : 5'000, 200'000);
  const double access_ms = dice.scale(1, 25);
  const int asymmetry_ms = dice.one_of({0, 10});
  const int buffer_ms = dice.one_of({dice.harsh() ? 10 : 50, 100, 100, 500});
  const char* nat = dice.one_of({"none", "cone", "cone", "symmetric"});
  const int drift_ppm = dice.one_of({50, 50, 200, dice.harsh() ? 1'000 : 50});
  return fmt::format(R"(
[[group]]
name = "{}"
count = {}
up_kbps = {:.0f}
down_kbps = {:.0f}
access_ms = [{:.1f}, {:.1f}]
asymmetry_ms = {}
buffer_ms = {}
nat = "{}"
clock_offset_ms = [-3600000, 3600000]
clock_drift_ppm = [{}, {}]
)",
                     name, count, up_kbps, down_kbps, access_ms, 2 * access_ms, asymmetry_ms, buffer_ms, nat,
                     -drift_ppm, drift_ppm);
}

// What opens new links, fills a queue, or changes a path's length.
std::string draw_action(Dice& dice) {
  switch (dice.count(0, 9)) {
    case 0:
    case 1:
      return "do = \"crash\"";
    case 2:
      return dice.one_of({"do = \"pause\"", "do = \"move\"", "do = \"cut\"", "do = \"cut\"\none_way = true"});
    case 3:
    case 4:
      return fmt::format("do = \"set\"\nup_kbps = {:.0f}\ntold = false", dice.scale(300, 3'000));
    case 5:
      return fmt::format("do = \"set\"\ndown_kbps = {:.0f}", dice.scale(300, 3'000));
    case 6:
      return fmt::format("do = \"flood\"\npps = {:.0f}", dice.scale(500, 3'000));
    default:
      return fmt::format("do = \"set\"\naccess_ms = {:.1f}", dice.scale(1, 60));
  }
}

std::string draw_event(Dice& dice, size_t peers) {
  const double at_s = dice.between(dice.harsh() ? 1 : 6, kDurationS - 6);
  const double for_s = dice.scale(dice.harsh() ? 0.05 : 0.5, 8);
  const std::string who = dice.chance(0.4) ? "role = \"source\", count = 1"
                                           : fmt::format("count = {}", dice.count(1, (peers + 1) / 2));
  std::string text = fmt::format("\n[[event]]\nat_s = {:.2f}\nfor_s = {:.2f}\nwho = {{ {} }}\n{}\n", at_s,
                                 for_s, who, draw_action(dice));
  if (dice.chance(0.3)) text += fmt::format("every_s = {:.2f}\n", for_s + dice.scale(0.5, 4));
  return text;
}

}  // namespace

std::string draw_clock_scenario(uint64_t seed) {
  Dice dice{seed};
  const size_t first = dice.count(2, 5);
  const size_t second = dice.count(1, 7);
  const double rtt_ms = dice.scale(10, 140);
  const double loss = dice.one_of({0.0, 0.02, 0.05});
  const int jitter_ms = dice.one_of({0, 2, 2, 5, dice.harsh() ? 20 : 2});
  std::string text = fmt::format(R"(name = "clocks-{0}"
seed = {0}
duration_s = {1}
warmup_s = 8

[network]
regions = ["a", "b"]
rtt_ms = [[4, {2:.0f}], [{2:.0f}, 4]]
loss = {3}
jitter_ms = {4}
)",
                                 seed, kDurationS, rtt_ms, loss, jitter_ms);
  text += draw_group(dice, "first", first);
  text += draw_group(dice, "second", second);
  text += fmt::format("\n[[camera]]\nwho = {{ count = {} }}\ntalking = 1\n", dice.count(1, 3));
  for (size_t events = dice.count(1, 5); events > 0; --events) text += draw_event(dice, first + second);
  return text;
}

}  // namespace tidemesh::lab
