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
    size_t symbol_bytes;
    bool mixed;  // small enough to be in mixes
    bool key;
    uint8_t layer;
    Track track;
    Duration arrival;  // its age when the last of those symbols should reach the subscriber
    float loss;        // on their way there
    size_t together;   // how many of them share a path
  };
  // `weight` is that of a ParityBudget.
  size_t spares(const Frame& frame, const Subscriber& subscriber, double weight) const;
  // For symbols that a subscriber is still waiting for at its last moment to ask.
  size_t last_spares(const Frame& frame, const Subscriber& subscriber, double weight) const;

 private:
  size_t raised_for_runs(size_t spares, const Frame& frame, const Subscriber& subscriber, double harm) const;
  bool guarded(const Frame& frame, const Subscriber& subscriber) const;
  Duration repaired_at(const Frame& frame, const Subscriber& subscriber) const;
  double harm_per_spare(const Frame& frame, const Subscriber& subscriber, double weight,
                        Duration repaired_at) const;
  double harm_of_shortfall(const Frame& frame, const Subscriber& subscriber, Duration repaired_at,
                           double plenty) const;

  const Duration usable_;  // the deadline, less what receivers take off for their clocks
  const Duration tail_age_;
  const std::optional<size_t> fixed_spares_;  // see Tuning
};

}  // namespace tidemesh
