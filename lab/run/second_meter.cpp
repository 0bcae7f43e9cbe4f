#include "run/second_meter.h"

#include <numeric>
#include <ranges>

namespace tidemesh::lab {
namespace {

LagHistogram gained(LagHistogram now, const LagHistogram& before) {
  for (size_t bin = 0; bin < before.bins.size(); ++bin) now.bins[bin] -= before.bins[bin];
  return now;
}

uint64_t count_late(const LagHistogram& lag) {
  const auto late = std::views::drop(lag.bins, HostSecond::kLateAfter / LagHistogram::kBin);
  return std::reduce(late.begin(), late.end());
}

}  // namespace

void SecondMeter::update(Duration now, const SwitchTally& switched, const LagHistogram& core_waits) {
  const auto ended = static_cast<size_t>(now / 1s);
  if (ended <= seconds_.size()) return;
  HostUsage usage;
  cores_.update(usage);
  cores_.restart();
  // If the lab itself stood still for seconds, the last of them gets all.
  seconds_.resize(ended);
  seconds_.back() = {.datagrams = switched.delivered - switched_.delivered,
                     .late = count_late(gained(switched.lag, switched_.lag)),
                     .dropped = switched.dropped - switched_.dropped,
                     .busy_cores = usage.busy_cores,
                     .core_wait = gained(core_waits, core_waits_).near_worst().value_or(0s)};
  switched_ = switched;
  core_waits_ = core_waits;
}

}  // namespace tidemesh::lab
