#pragma once

#include <cstddef>
#include <optional>

namespace tidemesh {

// Switches by which the lab turns one idea off, to measure what it is worth: `tidemesh-lab sim --tune
// NAME=0`, and bench/calls/ablations.toml. The daemon leaves all but `flows` as they are here.
struct Tuning {
  bool delay_aware = true;        // gateways and relays are chosen by delay as well as by upload
  bool least_slack_first = true;  // or uplinks send the oldest frame first
  bool mixes = true;              // viewers with no time to ask get mixes from guardians
  bool recode = true;             // gateways send fresh combinations, and not only what they were sent
  bool repair = true;             // subscribers ask for what they lack
  bool shortcuts = true;          // a far gateway looks for a quicker way than the direct one
  bool striped = true;            // relays are drawn afresh for each symbol, and not once for a stream
  bool yield_when_full = true;    // a full gateway hands streams over

  // Gateways pack their streams into flows down steady trees (src/flow). In the simulated daily call that
  // sends a tenth fewer datagrams. Off, because frames come 3 ms later, more are missed, and it takes 5% more
  // upload. Turn it on, at every node of a meeting, only to work on that design: `tidemesh-lab sim --design
  // flows`, or `tidemesh-lab run --node-flag=--flows`. See journal/flows.md.
  bool flows = false;

  // In the simulated daily call, on older code, one spare in place of mixes took the 99th percentile of delay
  // from 110 to 101 ms. Off, because upload per useful byte rose from 1.185 to 1.690, and no more pairs were
  // served. Set it only to compare with spares by need. The figures are in journal/older-results.md, and the
  // reason for the cost is in journal/generation-size.md.
  std::optional<size_t> last_hop_spares;  // every viewer gets this many with each frame, whatever it needs
};

}  // namespace tidemesh
