#include <algorithm>

#include "scenario/sections.h"

namespace tidemesh::lab {
namespace {

constexpr size_t kMaxRepeats = 100'000;

// In the order of Action's alternatives.
const std::vector<std::string> kActionNames{"crash",      "leave", "pause", "cut",   "set", "move",
                                            "step_clock", "flood", "bulk",  "cheat", "slow"};

std::vector<uint32_t> read_indexes(Fields& fields, std::string_view key,
                                   const std::vector<std::string>& known) {
  std::vector<uint32_t> indexes;
  for (const std::string& name : fields.names(key)) {
    const auto found = std::ranges::find(known, name);
    if (found == known.end()) fields.reject(key, fmt::format("there is no {} called \"{}\"", key, name));
    indexes.push_back(static_cast<uint32_t>(found - known.begin()));
  }
  return indexes;
}

Disk read_disk(Fields& fields) {
  return static_cast<Disk>(fields.choice("disk", {"keep", "empty", "old"}).value_or(0));
}

Cut read_cut(Fields& fields, const Scenario& scenario) {
  Cut cut{.one_way = fields.flag("one_way").value_or(false)};
  if (const auto from = fields.table("from")) cut.from = read_selector(*from, scenario);
  return cut;
}

SetLink read_set(Fields& fields) {
  const SetLink set{.up_kbps = fields.range("up_kbps", kLinkRate),
                    .down_kbps = fields.range("down_kbps", kLinkRate),
                    .access_ms = fields.range("access_ms", kDelay),
                    .loss = fields.range("loss", kShare),
                    .told = fields.flag("told").value_or(true)};
  if (!set.up_kbps && !set.down_kbps && !set.access_ms && !set.loss) {
    fields.reject("do", "\"set\" needs at least one of up_kbps, down_kbps, access_ms and loss");
  }
  return set;
}

Action read_action(Fields& fields, const Scenario& scenario) {
  const std::string& name = kActionNames[fields.choice("do", kActionNames).value_or(0)];
  if (name == "crash") return Crash{read_disk(fields)};
  if (name == "leave") return Leave{read_disk(fields)};
  if (name == "pause") return Pause{};
  if (name == "cut") return read_cut(fields, scenario);
  if (name == "set") return read_set(fields);
  if (name == "move") return Move{};
  if (name == "bulk") {
    fields.require({"direction"});
    return Bulk{fields.choice("direction", {"up", "down"}) == 0};
  }
  if (name == "step_clock") {
    fields.require({"by_ms"});
    return StepClock{fields.range("by_ms", kClockError).value_or(Range{})};
  }
  if (name == "cheat") {
    fields.require({"how"});
    if (fields.has("for_s")) fields.reject("for_s", "\"cheat\" cannot be undone");
    return TurnCheat{kWaysToCheat[fields.choice("how", kWaysToCheat).value_or(0)]};
  }
  if (name == "slow") {
    fields.require({"speed"});
    if (!scenario.hosts || !(scenario.hosts->pps || scenario.hosts->cores))
      fields.reject("do", "\"slow\" needs [hosts] with pps or cores");
    return Slow{fields.number("speed", {0.01, 1}).value_or(1)};
  }
  fields.require({"pps"});
  return Flood{fields.range("pps", {1, 1e6}).value_or(Range{})};
}

}  // namespace

std::string_view name_of(const Action& action) { return kActionNames[action.index()]; }

Selector read_selector(Fields fields, const Scenario& scenario) {
  std::vector<std::string> group_names;
  std::ranges::transform(scenario.groups, std::back_inserter(group_names), &Group::name);

  Selector who{.groups = read_indexes(fields, "group", group_names),
               .regions = read_indexes(fields, "region", scenario.network.regions)};
  if (const auto role = fields.choice("role", {"source", "relay", "invite"}))
    who.role = static_cast<Role>(*role + 1);
  who.count = fields.integer("count", kPeerCount);
  who.pick = static_cast<Pick>(fields.choice("pick", {"random", "busiest"}).value_or(0));
  fields.finish();
  return who;
}

std::vector<ScenarioEvent> read_event(Fields fields, const Scenario& scenario) {
  fields.require({"at_s", "do"});
  ScenarioEvent event{.at = fields.seconds("at_s", {0, to_seconds(scenario.duration)}).value_or(0s),
                      .lasts = fields.seconds("for_s", kPeriod),
                      .action = read_action(fields, scenario)};
  if (const auto who = fields.table("who")) event.who = read_selector(*who, scenario);

  const auto every = fields.seconds("every_s", kPeriod);
  const auto until = fields.seconds("until_s", kMoment);
  if (until && !every) fields.reject("until_s", "needs every_s");
  if (until && *until <= event.at) fields.reject("until_s", "must be after at_s");
  fields.finish();

  std::vector<ScenarioEvent> repeats{event};
  const Duration end = std::min(until.value_or(scenario.duration), scenario.duration);
  while (fields.ok() && every && (event.at += *every) < end) {
    if (repeats.size() == kMaxRepeats)
      fields.reject("every_s", fmt::format("repeats over {} times", kMaxRepeats));
    repeats.push_back(event);
  }
  return repeats;
}

}  // namespace tidemesh::lab
