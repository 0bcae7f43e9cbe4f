#pragma once

#include "base/tuning.h"
#include "route/stream_route.h"

namespace tidemesh {

// How many spare symbols each subscriber gets with a frame. It is a matter of cost: a spare is sent when
// the harm that it is expected to prevent, counted in symbols, is more than one.
class Protection {
 public:
  Protection(const Tuning& tuning, Duration deadline);

  struct Frame {
    size_t symbols;  // in the generation
    bool key;
    uint8_t layer;
    Track track;
    Duration age;  // now, as it leaves
  };
  // `relay_loss` is that of the hop to a relay, and `busy` the utilisation of the relays.
  size_t spares(const Frame& frame, const Subscriber& subscriber, float relay_loss, float busy) const;

 private:
  double harm_of_shortfall(const Frame& frame, const Subscriber& subscriber, float busy) const;

  const Duration deadline_;
  const double miss_harm_;
  const double slow_harm_;
  const double wait_harm_;
  const Duration notice_;
  const int fixed_spares_;
};

// The number of spares that makes `spares + harm * P(fewer than symbols arrive)` least.
size_t cheapest_spares(size_t symbols, double loss, double harm);

}  // namespace tidemesh
