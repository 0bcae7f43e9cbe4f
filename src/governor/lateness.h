#pragma once

#include <array>

#include "base/time.h"

namespace tidemesh {

// Whether most of a node's links have turned late together. Then the cause is at its own line or machine, or
// at something that all of its neighbours share, and no remedy that adds work can help.
class Lateness {
 public:
  // Call ten times a second, with what a round trip to the neighbour in the middle takes beyond its least.
  void observe(Instant now, Duration queue);

  // That queue, at its recent height.
  Duration queue() const { return queue_; }
  // From 0 to 1: how far it has lately been above what is usual here. It rises at once, and fades over the
  // seconds in which ages and clocks still show the queue. A line that always keeps a queue reads 0.
  double level() const { return level_; }

 private:
  // The queue's lowest mean in each of the last half minute's spans.
  std::array<Duration, 6> lows_{};
  Instant span_began_at_ = kLongAgo;
  Instant observed_at_ = kLongAgo;
  Duration mean_{};
  Duration queue_{};
  double level_ = 0;
  double held_ = 0;  // the level, and beyond 1 the time for which it will stay there
};

}  // namespace tidemesh
