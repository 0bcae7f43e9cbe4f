#include "chaos/trial.h"

#include "sim/simulation.h"

namespace tidemesh::lab {

Trial try_scenario(std::string_view toml) {
  const Scenario scenario = parse_scenario(toml).value();
  Record record{scenario, draw_cast(scenario).value()};
  MarginGauge gauge;
  simulate(record, {.on_frame = std::bind_front(&MarginGauge::add, &gauge)});
  return {judge(record, 1), gauge.read(record)};
}

}  // namespace tidemesh::lab
