#include "report/load_tables.h"

#include "record/counters.h"

namespace tidemesh::lab {
namespace {

std::optional<double> per_node(const Detail::Second& second, uint64_t count) {
  if (second.running_time == 0s) return std::nullopt;
  return static_cast<double>(count) / to_seconds(second.running_time);
}

}  // namespace

Table load_by_second(const Detail& detail) {
  Table table{"load_by_second",
              "Each second, for the mean node: frames played and its counters; and the fullest downlink",
              {{"s"}, {"played", 1}}};
  for (const CounterField& field : kCounterFields) {
    if (field.by_second) table.columns.push_back({std::string{field.name}, field.is_upload() ? 0 : 2});
  }
  table.columns.push_back({"downlink_load", 2});
  for (size_t i = 0; i < detail.seconds.size(); ++i) {
    const Detail::Second& second = detail.seconds[i];
    std::vector<Table::Cell> row{static_cast<double>(i), per_node(second, second.played)};
    for (const CounterField& field : kCounterFields) {
      if (field.by_second) row.emplace_back(per_node(second, second.counters.*field.member));
    }
    row.emplace_back(second.downlink_load);
    table.rows.push_back(std::move(row));
  }
  return table;
}

Table remedies_by_second(const Detail& detail) {
  constexpr std::string_view kGranted = "_granted";
  Table table{"remedies_by_second",
              "Each second, for the mean node: what its governor granted, and all that it refused",
              {{"s"}}};
  for (const CounterField& field : kCounterFields) {
    if (field.name.ends_with(kGranted))
      table.columns.push_back({std::string{field.name.substr(0, field.name.size() - kGranted.size())}, 2});
  }
  table.columns.push_back({"refused", 2});
  for (size_t i = 0; i < detail.seconds.size(); ++i) {
    const Detail::Second& second = detail.seconds[i];
    std::vector<Table::Cell> row{static_cast<double>(i)};
    uint64_t refused = 0;
    for (const CounterField& field : kCounterFields) {
      if (field.name.ends_with(kGranted)) row.emplace_back(per_node(second, second.counters.*field.member));
      if (field.name.ends_with("_refused")) refused += second.counters.*field.member;
    }
    row.emplace_back(per_node(second, refused));
    table.rows.push_back(std::move(row));
  }
  return table;
}

Table download_by_group(const Record& record, const Detail& detail) {
  Table table{"download_by_group",
              "What all senders together offer a downlink, as a share of what it carries, by group",
              {{"group"}, {"lines"}, {"mean", 3}, {"busiest_line", 3}, {"busiest_second", 3}}};
  for (GroupIndex group = 0; group < record.scenario.groups.size(); ++group) {
    double lines = 0;
    double sum = 0;
    DownlinkLoad most;
    for (const auto& [first, load] : detail.downlinks) {
      if (record.cast.peers[first].group != group) continue;
      ++lines;
      sum += load.mean;
      most = {std::max(most.mean, load.mean), std::max(most.busiest_second, load.busiest_second)};
    }
    if (lines > 0) {
      table.rows.push_back(
          {record.scenario.groups[group].name, lines, sum / lines, most.mean, most.busiest_second});
    }
  }
  return table;
}

}  // namespace tidemesh::lab
