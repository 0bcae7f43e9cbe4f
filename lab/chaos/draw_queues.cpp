#include <fmt/format.h>

#include "chaos/dice.h"
#include "chaos/draw.h"

namespace tidemesh::lab {
namespace {

constexpr double kPlaysForS = 20;
constexpr double kLateRunS = 90;

// `kind` is the keys that make its members gateways, plain viewers or colleagues.
std::string draw_busy_group(Dice& dice, std::string_view name, size_t count, std::string_view kind,
                            double start_s, bool still) {
  const double up_kbps = still ? dice.scale(100'000, 450'000) : dice.scale(5'000, 50'000);
  const double down_kbps = still ? dice.scale(100'000, 450'000) : dice.scale(10'000, 200'000);
  const double access_ms = dice.scale(1, 20);
  const double buffer_ms = still ? 500 : dice.scale(20, 500);
  const int asymmetry_ms = dice.one_of({0, 10});
  const double ends_s = dice.chance(0.5) ? start_s + dice.between(1, kPlaysForS) : start_s + kPlaysForS;
  std::string text = fmt::format(R"(
[[group]]
name = "{}"
count = {}
{}
up_kbps = {:.0f}
down_kbps = {:.0f}
access_ms = {:.1f}
buffer_ms = {:.0f}
asymmetry_ms = {}
start_s = [{:.2f}, {:.2f}]
clock_offset_ms = [-3600000, 3600000]
clock_drift_ppm = [-200, 200]
)",
                                 name, count, kind, up_kbps, down_kbps, access_ms, buffer_ms, asymmetry_ms,
                                 start_s, start_s + 2);
  const size_t ways = dice.count(1, 3);
  for (const auto& [bit, direction] : {std::pair{1u, "up"}, {2u, "down"}}) {
    if (!(ways & bit)) continue;
    text += fmt::format(
        "\n[[event]]\nat_s = 0\nfor_s = {:.2f}\ndo = \"bulk\"\ndirection = \"{}\"\nwho = {{ group = \"{}\" "
        "}}\n",
        ends_s, direction, name);
  }
  return text;
}

// A transfer, or a flood that keeps a downlink full for everybody on the site.
std::string draw_late_queue(Dice& dice) {
  const double at_s = dice.between(0, 30);
  const double for_s = dice.scale(5, 2 * kLateRunS);
  const char* group = dice.one_of({"site", "site", "home", "source"});
  const std::string action =
      dice.chance(0.3) ? fmt::format("do = \"flood\"\npps = {:.0f}", dice.scale(1'000, 4'000))
                       : fmt::format("do = \"bulk\"\ndirection = \"{}\"", dice.one_of({"up", "down"}));
  return fmt::format(
      "\n[[event]]\nat_s = {:.2f}\nfor_s = {:.2f}\nwho = {{ group = \"{}\", count = 1 }}\n{}\n", at_s, for_s,
      group, action);
}

}  // namespace

std::string draw_late_queue_scenario(uint64_t seed) {
  Dice dice{seed};
  const double rtt_ms = dice.scale(10, 80);
  std::string text = fmt::format(R"(name = "late-queues-{0}"
seed = {0}
duration_s = {1}
warmup_s = 8
network = {{ regions = ["a", "b"], rtt_ms = [[4, {2:.0f}], [{2:.0f}, 4]], loss = 0.02, jitter_ms = {3} }}
camera = [{{ who = {{ group = "source" }} }}]
)",
                                 seed, kLateRunS, rtt_ms, dice.one_of({0, 1, 2, 5}));
  for (const auto& [name, kind] : {std::pair{"source", "count = 2\nnat = \"cone\""},
                                   {"home", "count = 3\nnat = \"none\""},
                                   {"site", "count = 3\nsite = 3\nnat = \"cone\"\nregions = { a = 1 }"}}) {
    const double up_kbps = dice.scale(5'000, 30'000);
    const double down_kbps = dice.scale(6'000, 50'000);
    const double access_ms = dice.scale(1, 10);
    const double buffer_ms = dice.scale(20, 300);
    text += fmt::format(R"(
[[group]]
name = "{}"
{}
up_kbps = {:.0f}
down_kbps = {:.0f}
access_ms = {:.1f}
buffer_ms = {:.0f}
clock_offset_ms = [-3600000, 3600000]
clock_drift_ppm = [-200, 200]
)",
                        name, kind, up_kbps, down_kbps, access_ms, buffer_ms);
  }
  for (size_t queues = dice.count(2, 6); queues > 0; --queues) text += draw_late_queue(dice);
  const double at_s = dice.between(5, 15);
  return text + fmt::format(
                    "\n[[event]]\nat_s = {:.2f}\nfor_s = 1\nevery_s = {:.2f}\ndo = \"crash\"\nwho = {{ count "
                    "= 2 }}\n",
                    at_s, dice.scale(3, 12));
}

std::string draw_queue_scenario(uint64_t seed, bool still) {
  Dice dice{seed};
  const double start_s = dice.between(1, 16);
  const double rtt_ms = dice.scale(10, 140);
  const int jitter_ms = dice.one_of({0, 2, 2, 5});
  const size_t quiet = dice.count(3, 6);
  const double cameras_start_s = dice.chance(0.5) ? 1 : start_s + dice.between(0, 6);
  std::string text = fmt::format(R"(name = "queues-{0}"
seed = {0}
duration_s = {1:.2f}
warmup_s = 8

[network]
regions = ["a", "b"]
rtt_ms = [[4, {2:.0f}], [{2:.0f}, 4]]
loss = 0.02
jitter_ms = {3}

[[group]]
name = "quiet"
count = {4}
up_kbps = 20000
down_kbps = 100000
access_ms = [1, 8]
nat = "cone"
)",
                                 seed, start_s + kPlaysForS, rtt_ms, jitter_ms, quiet);
  text += draw_busy_group(dice, "source", 1, "nat = \"cone\"", start_s, still);
  text += draw_busy_group(dice, "relay", 2, "nat = \"none\"", start_s, still);
  text += draw_busy_group(dice, "viewer", 4, dice.harsh() ? "nat = \"cone\"\nsite = 2" : "nat = \"cone\"",
                          start_s, still);
  text += fmt::format("\n[[camera]]\nwho = {{ group = \"quiet\", count = {} }}\nstart_s = {:.2f}\n",
                      dice.count(1, 3), cameras_start_s);
  return text +
         fmt::format("\n[[camera]]\nwho = {{ group = \"source\" }}\nstart_s = {:.2f}\n", cameras_start_s);
}

}  // namespace tidemesh::lab
