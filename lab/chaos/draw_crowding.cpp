#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "chaos/dice.h"
#include "chaos/draw.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

constexpr uint64_t kClumpDraws = 0x636c7500;  // even, so that a harsh seed stays harsh
constexpr uint64_t kHostDraws = 0x686f7300;
// By then a drawn meeting's latecomers and late cameras have been there for seven seconds.
constexpr Duration kRehearsal = 25s;
// On less, a single key frame or probe is a long queue, however idle the host is otherwise.
constexpr double kLeastPps = 5000;
constexpr double kLeastCores = 0.1;

std::string text_of(const toml::table& scenario) {
  std::ostringstream text;
  text << scenario << '\n';
  return text.str();
}

struct Load {
  double pps = 0;
  double cores = 0;
};

// What the busiest host does when nothing goes wrong. The upper quartile of its seconds leaves out the bursts
// of joining, and not those who join.
Load healthy_load(Scenario scenario, uint32_t hosts) {
  scenario.hosts = {.count = hosts};
  scenario.events.clear();
  scenario.duration = std::min(scenario.duration, kRehearsal);
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {});

  Load most;
  for (HostLog& host : record.hosts) {
    const auto seconds = std::span{host.seconds}.subspan(scenario.warmup / 1s);
    const size_t rank = seconds.size() * 3 / 4;
    const auto upper_quartile = [&](auto member) {
      std::ranges::sort(seconds, {}, member);
      return static_cast<double>(seconds[rank].*member);
    };
    most = {std::max(most.pps, upper_quartile(&HostSecond::datagrams)),
            std::max(most.cores, upper_quartile(&HostSecond::busy_cores))};
  }
  return most;
}

}  // namespace

std::string add_clumps(std::string_view scenario, uint64_t seed) {
  Dice dice{seed ^ kClumpDraws};
  toml::table table = toml::parse(scenario);
  for (toml::node& group : *table["group"].as_array()) {
    if (!dice.chance(0.7)) continue;
    group.as_table()->insert("clump_ms",
                             toml::array{0.25, dice.one_of({0.5, 2.0, dice.harsh() ? 8.0 : 4.0})});
  }
  return text_of(table);
}

std::string put_on_shared_hosts(std::string_view scenario, uint64_t seed) {
  Dice dice{seed ^ kHostDraws};
  const Scenario meeting = parse_scenario(scenario).value();
  double peers = 0;
  for (const Group& group : meeting.groups) peers += group.count;
  const auto count = static_cast<uint32_t>(std::ceil(peers / dice.scale(6, 24)));
  const Load load = healthy_load(meeting, count);
  const double share = dice.between(0.5, dice.harsh() ? 0.9 : 0.75);

  toml::table hosts{{"count", count}};
  if (dice.chance(0.7)) {
    hosts.insert("pps", std::round(std::max(load.pps / share, kLeastPps)));
  } else {
    hosts.insert("cores", std::max(load.cores / share, kLeastCores));
  }
  toml::table table = toml::parse(scenario);
  table.insert("hosts", std::move(hosts));
  if (dice.chance(0.5)) {
    toml::table shock{
        {"at_s", std::round(dice.between(to_seconds(meeting.warmup), to_seconds(meeting.duration) - 5))},
        {"do", "slow"},
        {"speed", dice.one_of({0.75, 0.5, dice.harsh() ? 0.25 : 0.5})},
        {"for_s", dice.one_of({0.5, 1.0, 2.0})}};
    if (dice.chance(0.3)) shock.insert("who", toml::table{{"count", 1}});
    table.insert("event", toml::array{});  // unless it has some already
    table["event"].as_array()->push_back(std::move(shock));
  }
  return text_of(table);
}

}  // namespace tidemesh::lab
