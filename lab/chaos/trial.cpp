#include "chaos/trial.h"

#include "chaos/darkness.h"
#include "chaos/explanation.h"
#include "sim/simulation.h"

namespace tidemesh::lab {

Trial try_scenario(std::string_view toml) {
  const Scenario scenario = parse_scenario(toml).value();
  Record record{scenario, draw_cast(scenario).value()};
  MarginGauge gauge;
  std::vector<Entrance> entrances;
  SimOptions options{.on_frame = std::bind_front(&MarginGauge::add, &gauge)};
  options.on_cue = [&](Duration now, const Cue& cue) {
    if (const auto* start = get_if<cue::Start>(&cue.what)) entrances.push_back({now, cue.peer, *start});
  };
  simulate(record, options);
  Trial trial{judge(record, 1), gauge.read(record)};
  if (!trial.broken_promises.empty()) trial.explanation = explain(record, entrances);
  trial.dark_guests = find_dark_guests(record);
  return trial;
}

}  // namespace tidemesh::lab
