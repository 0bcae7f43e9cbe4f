#pragma once

#include "mesh/peer.h"

// A host cannot earn a run for each connection. So it owns the runs that begin as its own earned one does,
// and gives its guests those. To earn a run that begins like a given one takes 2^35 hashes.
namespace tidemesh {

inline constexpr uint32_t kRunsOfAHost = 1 << 12;

inline RunTag run_under(RunTag host, uint32_t number) {
  return RunTag{static_cast<uint32_t>(host) / kRunsOfAHost * kRunsOfAHost + number % kRunsOfAHost};
}
inline bool is_under(RunTag host, RunTag run) { return run == run_under(host, static_cast<uint32_t>(run)); }

}  // namespace tidemesh
