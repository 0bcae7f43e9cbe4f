#pragma once

#include <vector>

#include "rate/queue_sensor.h"

namespace tidemesh {

// Compares the two directions of each link's latest round trip. A longer path delays both alike. Two queues
// seldom do, and not on most links at once.
class Mirror {
 public:
  // Samples of both directions, in the order that they came.
  void add(const DelaySample& sample);
  // Of most of the round trips that met the delay of this outward reading.
  bool is_alike_both_ways(const QueueReading& reading, Duration jitter) const;
  // The median, of the round trips that set out at `since` or later.
  Duration delay_back(Instant since) const;

 private:
  struct Link {
    Duration latest_in{};
    Instant set_out_at = kLongAgo;
    Duration out{};
    Duration back{};
  };

  std::vector<Link> links_;  // by peer
};

}  // namespace tidemesh
