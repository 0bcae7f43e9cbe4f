#pragma once

#include <array>
#include <optional>

#include "base/status.h"
#include "governor/grant.h"
#include "governor/lateness.h"

namespace tidemesh {

// Many parts of a node notice trouble, and each has a remedy that makes work for others. This is the one
// place that lets them act. It counts each answer by cause, and grants less as lateness spreads.
class Governor {
 public:
  explicit Governor(Counters& counters) : counters_(counters) {}

  // As in Lateness::observe().
  void observe(Instant now, Duration queue) { lateness_.observe(now, queue); }
  // From 0 to 1: how far this node's processor is towards falling behind.
  void set_processor_lateness(double level) { processor_ = level; }

  // Ask when the work is ready to be done, and ask again later if refused.
  std::optional<Grant> ask(Instant now, Cause cause);
  // How many of so many spare symbols may be sent.
  size_t ration_spares(size_t wanted);

  // From 0, while all is well, to 1, while this node and most of its neighbours are late together.
  double lateness() const { return std::max(lateness_.level(), processor_); }
  // The part of each round trip that most neighbours share, and that is therefore the fault of none.
  Duration shared_queue() const { return lateness_.queue(); }

 private:
  void count(Cause cause, size_t granted, size_t refused);

  Counters& counters_;
  Lateness lateness_;
  double processor_ = 0;
};

}  // namespace tidemesh
