#include <toml++/toml.h>

#include <sstream>

#include "chaos/dice.h"
#include "chaos/draw.h"

namespace tidemesh::lab {
namespace {

constexpr uint64_t kSlowPathDraws = 0x736c6f00;
constexpr const char* kOutpost = "outpost";

// It lies next to one region, and is far from another, which may be the same.
void add_outpost(toml::table& network, Dice& dice) {
  toml::array& rtts = *network["rtt_ms"].as_array();
  const size_t beside = dice.count(0, rtts.size() - 1);
  const size_t far_from = dice.count(0, rtts.size() - 1);
  const double slow_ms = std::round(dice.between(180, 500));
  toml::array own;
  for (size_t region = 0; region < rtts.size(); ++region) {
    toml::array& row = *rtts[region].as_array();
    const double rtt_ms = region == far_from ? slow_ms : row[beside].value_or(0.0);
    row.push_back(rtt_ms);
    own.push_back(rtt_ms);
  }
  own.push_back(4);
  rtts.push_back(std::move(own));
  network["regions"].as_array()->push_back(kOutpost);
}

}  // namespace

std::string add_slow_path(std::string_view scenario, uint64_t seed) {
  toml::table table = toml::parse(scenario);
  toml::table& network = *table["network"].as_table();
  toml::array& groups = *table["group"].as_array();
  toml::table everywhere;
  for (const toml::node& region : *network["regions"].as_array()) everywhere.insert(region.value_or(""), 1);
  for (toml::node& group : groups) group.as_table()->insert("regions", everywhere);  // unless it has some
  Dice dice{seed ^ kSlowPathDraws};
  add_outpost(network, dice);
  groups.push_back(toml::table{{"name", kOutpost},
                               {"count", 1},
                               {"regions", toml::table{{kOutpost, 1}}},
                               {"up_kbps", 20'000},
                               {"down_kbps", 100'000},
                               {"access_ms", 3}});
  std::ostringstream text;
  text << table << '\n';
  return text.str();
}

}  // namespace tidemesh::lab
