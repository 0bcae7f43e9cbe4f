#include "report/json_report.h"

#include <nlohmann/json.hpp>

namespace tidemesh::lab {
namespace {

using Json = nlohmann::ordered_json;

Json json_of(const std::string& text) { return text; }

Json json_of(std::optional<double> value) {
  if (!value) return nullptr;
  return *value == std::trunc(*value) ? Json(static_cast<int64_t>(*value)) : Json(*value);
}

Json json_of(const Figures& figures) {
  Json out;
  for (const auto& [key, value] : figures.list) out[std::string{key}] = json_of(value);
  return out;
}

Json json_of(const Table& table) {
  Json rows = Json::array();
  for (const auto& cells : table.rows) {
    Json& row = rows.emplace_back();
    for (size_t i = 0; i < cells.size(); ++i) {
      row[table.columns[i].key] = std::visit([](const auto& cell) { return json_of(cell); }, cells[i]);
    }
  }
  return rows;
}

}  // namespace

std::string json_report(const Record& record, const Verdict& verdict, const std::vector<Table>& breakdowns) {
  Json out{{"scenario", record.scenario.name},
           {"seed", record.scenario.seed},
           {"design", record.design},
           {"real_processes", record.real_processes},
           {"peers", record.peers.size()},
           {"valid", verdict.valid},
           {"exit_code", verdict.exit_code()},
           {"figures", json_of(verdict.figures)},
           {"broken_promises", verdict.broken_promises},
           {"missed_expectations", verdict.missed_expectations},
           {"remarks", record.remarks},
           {"windows", Json::array()}};
  for (const auto& [span, figures] : verdict.windows) {
    out["windows"].push_back(
        {{"from_s", to_seconds(span.from)}, {"to_s", to_seconds(span.to)}, {"figures", json_of(figures)}});
  }
  for (const Table& table : breakdowns) out["detail"][table.key] = json_of(table);
  return out.dump(1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace tidemesh::lab
