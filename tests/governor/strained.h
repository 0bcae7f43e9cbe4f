#pragma once

#include "governor/local_health.h"

namespace tidemesh::test {

// Gives a node the readings of a machine that is far behind, until it has given up all its remedies.
inline void strain(LocalHealth& health, Instant now) {
  for (Instant at = now - 1s; at < now; at += 100ms) {
    health.waits().on_turn(20ms);
    for (int datagram = 0; datagram < 300; ++datagram) health.on_datagram(at, 1ms, 1000);
    health.update(at, 0.5, 0);
  }
}

}  // namespace tidemesh::test
