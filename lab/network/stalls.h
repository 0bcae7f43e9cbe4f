#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "scenario/cast.h"

namespace tidemesh::lab {

// The times at which one peer's Wi-Fi holds its datagrams, both ways.
class Stalls {
 public:
  Stalls(const PeerSpec& peer, Duration until, Random random) {
    for (Duration at{}; peer.stall > 0s && at < until; at = stalls_.back().to) {
      at += from_seconds(-std::log(random.unit()) * to_seconds(peer.stall_every));
      stalls_.push_back({at, at + from_ms(random.unit() * to_ms(peer.stall))});
    }
  }

  // When a datagram that comes at `at` goes on.
  Duration release(Duration at) const {
    const auto stall = std::ranges::upper_bound(stalls_, at, {}, &Stall::to);
    return stall != stalls_.end() && stall->from <= at ? stall->to : at;
  }

 private:
  struct Stall {
    Duration from;
    Duration to;
  };
  std::vector<Stall> stalls_;
};

}  // namespace tidemesh::lab
