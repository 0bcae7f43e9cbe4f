#include "report/hosts_table.h"

#include <algorithm>

namespace tidemesh::lab {

Table hosts_table(const Record& record) {
  const bool several = record.real_processes && record.hosts.size() > 1;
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
               {"lag_ms", 1},
               {"late_s"}}};
  if (several) {
    table.columns.insert(table.columns.end(),
                         {{"clock_error_ms", 2}, {"delay_ms", 2}, {"from_hosts"}, {"late"}, {"lost"}});
  }
  for (const auto& [name, usage, links, seconds] : record.hosts) {
    std::vector<Table::Cell>& row = table.rows.emplace_back(1, name);
    const auto add = [&](auto... numbers) { (row.emplace_back(std::optional<double>{numbers}), ...); };
    add(usage.peers, usage.cores, usage.busy_cores, usage.lab_cores, usage.memory_bytes / 1'000'000,
        usage.delivered, usage.dropped, to_ms(usage.lag),
        std::ranges::count_if(seconds, &HostSecond::is_late));
    if (several)
      add(to_ms(links.clock_uncertainty), to_ms(links.delay), links.received, links.late, links.lost);
  }
  return table;
}

Table hosts_by_second(const Record& record) {
  Table table{"hosts_by_second",
              "Each second: the mean and the busiest host, all hosts' late datagrams, and the host with most",
              {{"s"},
               {"datagrams"},
               {"most_datagrams"},
               {"busy_cores", 2},
               {"most_busy_cores", 2},
               {"core_wait_ms", 1},
               {"late", 4},
               {"dropped"},
               {"hosts_late"},
               {"latest_host"}}};
  for (size_t i = 0;; ++i) {
    HostSecond sum;
    HostSecond most;
    double hosts = 0;
    double hosts_late = 0;
    std::string latest;
    for (const HostLog& host : record.hosts) {
      if (i >= host.seconds.size() || host.usage.peers == 0) continue;
      const HostSecond& second = host.seconds[i];
      ++hosts;
      hosts_late += second.is_late();
      if (second.late > most.late) latest = host.name;
      sum = {sum.datagrams + second.datagrams, sum.late + second.late, sum.dropped + second.dropped,
             sum.busy_cores + second.busy_cores};
      most = {.datagrams = std::max(most.datagrams, second.datagrams),
              .late = std::max(most.late, second.late),
              .busy_cores = std::max(most.busy_cores, second.busy_cores),
              .core_wait = std::max(most.core_wait, second.core_wait)};
    }
    if (hosts == 0) return table;
    const auto datagrams = static_cast<double>(sum.datagrams);
    table.rows.push_back({static_cast<double>(i), datagrams / hosts, static_cast<double>(most.datagrams),
                          sum.busy_cores / hosts, most.busy_cores, to_ms(most.core_wait),
                          static_cast<double>(sum.late) / std::max(datagrams, 1.0),
                          static_cast<double>(sum.dropped), hosts_late, latest});
  }
}

}  // namespace tidemesh::lab
