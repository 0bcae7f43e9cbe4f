#pragma once

#include "judge/breaches.h"

namespace tidemesh::lab {

// The cap half of promise 4, over a window that slides in steps of one slot. Each second of the run in which
// such a window begins and is over the cap is one breach.
void check_cap(const Record& record, PeerIndex peer, Breaches& breaches);

// What a peer may offer at a moment, once any time to adjust has passed.
Rate cap_at(const Record& record, PeerIndex peer, Duration at);

}  // namespace tidemesh::lab
