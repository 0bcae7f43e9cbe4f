#include <toml++/toml.h>

#include <sstream>

#include "chaos/dice.h"
#include "chaos/draw.h"

namespace tidemesh::lab {
namespace {

constexpr uint64_t kGuestDraws = 0x67756500;  // even, so that a harsh seed stays harsh
constexpr uint64_t kPodDraws = 0x706f6400;
constexpr double kMostInAGroup = 20;

toml::table draw_group(Dice& dice, const std::string& name, double warmup_s) {
  const bool phone = dice.chance(0.4);
  toml::table group{{"name", name},
                    {"count", static_cast<int>(dice.scale(1, kMostInAGroup + 1))},
                    {"guest", true},
                    {"up_kbps", phone ? toml::array{1'000, 10'000} : toml::array{5'000, 20'000}},
                    {"down_kbps", toml::array{dice.harsh_chance(0.3) ? 1'500 : 20'000, 60'000}},
                    {"access_ms", phone ? toml::array{10, 22} : toml::array{3, 9}},
                    {"nat", dice.one_of({"cone", "cone", "cone", "symmetric", "none"})},
                    {"udp_blocked", dice.chance(0.15)},
                    {"clock_offset_ms", toml::array{-3'600'000, 3'600'000}},
                    {"clock_drift_ppm", toml::array{-200, 200}}};
  if (dice.chance(0.8)) group.insert("watch", phone ? 6 : 12);
  if (dice.chance(0.8)) group.insert("large", phone ? 1 : 2);
  if (dice.chance(0.4)) group.insert("stall_ms", toml::array{0, 30});
  if (dice.chance(0.4)) group.insert("start_s", toml::array{warmup_s, warmup_s + dice.one_of({0.1, 8.0})});
  return group;
}

void draw_pod(Dice& dice, toml::table& group) {
  if (*group["udp_blocked"].value<bool>()) return;
  group.insert("pod", dice.one_of({"relays", "relays", "relays", "receives", "forges", "swallows"}));
  group.insert("consent", dice.one_of({1.0, 1.0, 0.5}));
}

// Half of the time the busiest peer, which is likely to be a host, dies at the same moment.
void add_accident(Dice& dice, const toml::table& group, double at_s, toml::table& scenario) {
  toml::array& events = *scenario.emplace<toml::array>("event").first->second.as_array();
  const auto count = static_cast<int>(dice.count(1, *group["count"].value<size_t>()));
  const std::string_view action = dice.one_of({"move", "move", "crash", "pause"});
  toml::table event{{"at_s", at_s},
                    {"do", action},
                    {"who", toml::table{{"group", *group["name"].value<std::string>()}, {"count", count}}}};
  if (action != "move") event.insert("for_s", dice.one_of({0.5, 2.0, 7.0}));
  events.push_back(std::move(event));
  if (dice.chance(0.5)) {
    events.push_back(toml::table{
        {"at_s", at_s}, {"do", "crash"}, {"who", toml::table{{"pick", "busiest"}, {"count", 1}}}});
  }
}

}  // namespace

std::string add_guests(std::string_view scenario, uint64_t seed) {
  Dice dice{seed ^ kGuestDraws}, pod_dice{seed ^ kPodDraws};
  toml::table table = toml::parse(scenario);
  const double warmup_s = *table["warmup_s"].value<double>();
  const double duration_s = *table["duration_s"].value<double>();
  for (toml::node& camera : *table["camera"].as_array()) {
    if (dice.chance(0.7)) camera.as_table()->insert("thumbnail_kbps", 50);
  }
  for (size_t left = dice.count(1, 3); left > 0; --left) {
    toml::table group = draw_group(dice, "guests" + std::to_string(left), warmup_s);
    draw_pod(pod_dice, group);
    if (dice.chance(0.5))
      add_accident(dice, group, std::round(dice.between(warmup_s, duration_s - 10)), table);
    table["group"].as_array()->push_back(std::move(group));
  }
  return (std::ostringstream{} << table << '\n').str();
}

}  // namespace tidemesh::lab
