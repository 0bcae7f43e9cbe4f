#pragma once

#include <optional>

#include "record/record.h"

// What a call cost within a window: bytes, by the network's count and the nodes' own, and processors and
// memory.
namespace tidemesh::lab {

uint64_t offered_bytes(const Record& record, Span window);
// For the site where it is highest: the bytes sent to its line, over those of the frames that it needed.
std::optional<double> site_copies(const Record& record, Span window);
// How long a peer's node ran.
Duration running_time(const PeerLog& log, Span window);
// Between two samples, a counter is taken to have risen evenly.
Counters counted(const Record& record, Span window);

struct ProcessCosts {
  std::optional<double> cores_per_peer;
  std::optional<double> max_cores;
  std::optional<double> max_rss_mb;
};
ProcessCosts process_costs(const Record& record, Span window);

// How a real process spent its time. The waits are its main thread's.
struct TimeShares {
  double user = 0;
  double kernel = 0;
  double core_wait = 0;
  double disk_wait = 0;
  double asleep = 0;
};
std::vector<TimeShares> time_shares(const Record& record, Span window);

// All that was offered to each peer's downlink while it ran.
struct Downloads {
  std::optional<double> mean_kbps;
  std::optional<double> worst_kbps;
};
Downloads downloads(const Record& record, Span window);

// What all senders together offered a line's downlink, over what it carries, in the window's whole seconds.
struct DownlinkLoad {
  double mean = 0;
  double busiest_second = 0;
};
DownlinkLoad downlink_load(const Record& record, PeerIndex first_on_line, Span window);
// The busiest second of any line.
std::optional<double> worst_downlink_load(const Record& record, Span window);

}  // namespace tidemesh::lab
