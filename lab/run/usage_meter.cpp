#include "run/usage_meter.h"

#include <unistd.h>

#include <fstream>

#include "fleet/process.h"
#include "fleet/ticker.h"
#include "platform/clock.h"

namespace tidemesh::lab {

// Busy time is all time less idle time. The kernel measures idle time exactly, but only samples the rest at
// its ticks, which work that wakes by timers can dodge.
UsageMeter::Reading UsageMeter::read() {
  double idle_s = 0;
  double uptime_s = 0;
  std::ifstream{"/proc/uptime"} >> uptime_s >> idle_s;
  const Instant now = api_now();
  return {now, now.time_since_epoch() * sysconf(_SC_NPROCESSORS_ONLN) - from_seconds(idle_s),
          own_usage().cpu};
}

void UsageMeter::update(HostUsage& usage) const {
  const Reading now = read();
  const double seconds = to_seconds(std::max<Duration>(now.at - start_.at, 1ms));
  usage.cores = static_cast<uint32_t>(usable_cores());
  usage.busy_cores = to_seconds(now.machine_cpu - start_.machine_cpu) / seconds;
  usage.lab_cores = to_seconds(now.own_cpu - start_.own_cpu) / seconds;
  usage.memory_bytes = std::max(usage.memory_bytes, read_kilobytes("/proc/meminfo", "MemTotal:") -
                                                        read_kilobytes("/proc/meminfo", "MemAvailable:"));
}

}  // namespace tidemesh::lab
