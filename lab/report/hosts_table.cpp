#include "report/hosts_table.h"

namespace tidemesh::lab {

Table hosts_table(const Record& record) {
  const bool several = record.hosts.size() > 1;
  Table table{"hosts",
              "Hosts",
              {{"host"},
               {"peers"},
               {"cores"},
               {"busy_cores", 2},
               {"lab_cores", 2},
               {"memory_mb"},
               {"datagrams"},
               {"dropped"},
               {"lag_ms", 1}}};
  if (several) {
    table.columns.insert(table.columns.end(),
                         {{"clock_error_ms", 2}, {"delay_ms", 2}, {"from_hosts"}, {"late"}, {"lost"}});
  }
  for (const auto& [name, usage, links] : record.hosts) {
    std::vector<Table::Cell>& row = table.rows.emplace_back(1, name);
    const auto add = [&](auto... numbers) { (row.emplace_back(std::optional<double>{numbers}), ...); };
    add(usage.peers, usage.cores, usage.busy_cores, usage.lab_cores, usage.memory_bytes / 1'000'000,
        usage.delivered, usage.dropped, to_ms(usage.lag));
    if (several)
      add(to_ms(links.clock_uncertainty), to_ms(links.delay), links.received, links.late, links.lost);
  }
  return table;
}

}  // namespace tidemesh::lab
