#include "chaos/trial.h"

#include "sim/simulation.h"

namespace tidemesh::lab {

Verdict try_scenario(std::string_view toml) {
  const Scenario scenario = parse_scenario(toml).value();
  Record record{scenario, draw_cast(scenario).value()};
  simulate(record, {});
  return judge(record, 1);
}

}  // namespace tidemesh::lab
