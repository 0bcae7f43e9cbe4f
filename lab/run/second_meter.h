#pragma once

#include "fleet/shard.h"
#include "run/usage_meter.h"

namespace tidemesh::lab {

// Cuts a host's running totals into seconds.
class SecondMeter {
 public:
  // Ends each second before `now`. `core_waits` has every turn that a node has had on a core.
  void update(Duration now, const SwitchTally& switched, const LagHistogram& core_waits);

  const std::vector<HostSecond>& seconds() const { return seconds_; }

 private:
  UsageMeter cores_;
  SwitchTally switched_;
  LagHistogram core_waits_;
  std::vector<HostSecond> seconds_;
};

}  // namespace tidemesh::lab
