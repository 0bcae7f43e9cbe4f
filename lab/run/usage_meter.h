#pragma once

#include "base/time.h"
#include "record/host_log.h"

namespace tidemesh::lab {

// What the operating system says of this machine's load.
class UsageMeter {
 public:
  UsageMeter() { restart(); }

  // Cores are averaged from here on.
  void restart() { start_ = read(); }
  // Fills in the cores and the memory.
  void update(HostUsage& usage) const;

 private:
  struct Reading {
    Instant at;
    Duration machine_cpu{};
    Duration own_cpu{};
  };
  static Reading read();

  Reading start_;
};

}  // namespace tidemesh::lab
