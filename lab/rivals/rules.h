#pragma once

#include <functional>

#include "rivals/stream.h"

namespace tidemesh::lab {

// All that tells one rival from another. Each pushes symbols from parents to children: see PushDelivery.
// Each is off or zero here, so that a rival names all that it does; turn one on only in a design that has it.
// In the simulated daily call, spares_if_far took a data centre from 82.1% of pairs served to 100%, and its
// upload per useful byte from 1.17 to 1.53 (journal/servers.md). Requests for repair, with half a spare, made
// the textbook mesh worse (journal/baseline.md). The gains of the rest were not measured alone.
struct Rules {
  // Whom to ask next.
  std::function<std::optional<Peer>(Stream&, Random&)> choose_parent;
  Duration rest_after_refusal{};
  size_t parents = 1;                 // each sends an equal share of every frame
  size_t deepest_parent = 1;          // in hops from the source
  bool replaces_slow = false;         // a receiver that misses frames changes its slowest parent
  double budget = 1;                  // the share of its upload that a parent promises to children
  double spares = 0;                  // symbols for each generation, on average, beyond those needed
  double spares_if_relay = 0;         // further ones, for a child that has children
  double spares_if_far = 0;           // and for one that has no time to ask twice
  bool recodes = false;               // or passes symbols on as they came
  std::optional<Duration> ask_after;  // how overdue a frame is before repair is asked for; never if none
  bool believes_cap = false;          // or it measures its uplink, and sends less when it sees a queue
};

}  // namespace tidemesh::lab
