#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"

namespace tidemesh::lab {

// What a run of real processes cost one machine. Cores are averages over the scored part of the run.
struct HostUsage {
  uint32_t peers = 0;
  uint32_t cores = 0;
  double busy_cores = 0;      // all work on the machine, the run's or not
  double lab_cores = 0;       // the lab's own share of that
  uint64_t memory_bytes = 0;  // the most that was in use on the machine
  uint64_t delivered = 0;     // datagrams that its switch handed to nodes
  uint64_t dropped = 0;       // those that its switch had no time for
  Duration lag{};             // as lab_lag_ms, for this host alone
};

// How one host stood to the others.
struct HostLinks {
  Duration clock_uncertainty{};  // the most that its true time may have been off the first host's
  Duration delay{};              // one way to the farthest host, at best
  uint64_t received = 0;         // datagrams of the call that came from other hosts
  uint64_t late = 0;             // those that came over 10 ms after they were due
  uint64_t lost = 0;             // those that were sent to it and never came
};

// One second of a host's work.
struct HostSecond {
  static constexpr Duration kLateAfter = 10ms;

  uint64_t datagrams = 0;  // that it moved
  uint64_t late = 0;       // of those
  uint64_t dropped = 0;
  double busy_cores = 0;
  Duration core_wait{};  // about the longest that a node waited for a core

  bool is_late() const { return (late + dropped) * 100 > datagrams; }
};

struct HostLog {
  std::string name;
  HostUsage usage;
  HostLinks links;
  std::vector<HostSecond> seconds;  // from the start of the run
};

}  // namespace tidemesh::lab
