#include "chaos/trial.h"

#include "chaos/explanation.h"
#include "sim/simulation.h"

namespace tidemesh::lab {

Trial try_scenario(std::string_view toml) {
  const Scenario scenario = parse_scenario(toml).value();
  Record record{scenario, draw_cast(scenario).value()};
  MarginGauge gauge;
  simulate(record, {.on_frame = std::bind_front(&MarginGauge::add, &gauge)});
  Trial trial{judge(record, 1), gauge.read(record)};
  if (!trial.broken_promises.empty()) trial.explanation = explain(record);
  return trial;
}

}  // namespace tidemesh::lab
