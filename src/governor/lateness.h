#pragma once

#include <array>
#include <vector>

#include "governor/held_mean.h"

namespace tidemesh {

// Whether most of a node's links have turned late together. Then the cause is at its own line or machine, or
// at something that all of its neighbours share, and no remedy that adds work can help. It goes by the rise
// above what is usual here, so a line that always keeps a queue is not late.
class Lateness {
 public:
  // Call every few tens of milliseconds, with the queue on the link to each neighbour, and with how long a
  // full datagram takes on this node's uplink.
  void observe(Instant now, std::vector<Duration> queues, Duration datagram_takes);

  // The queue that two in three of those links have, at its height in the last second or so.
  Duration queue() const { return queue_; }
  // That on nearly all of them, which is therefore this node's own, and that on two in three.
  Duration lag() const { return from_ms(lag_.held_ms); }
  Duration common_lag() const { return from_ms(common_lag_.held_ms); }
  // From 0 to 1. It rises at once, and fades over the seconds in which ages and clocks still show the queue.
  double level() const;
  // From 0 to 1: a queue has stood, and since then has kept coming back.
  double pressure() const { return pressure_; }
  // From 0 to 1: there is a queue at this very moment.
  double surge() const { return surge_; }

 private:
  Duration learn_usual(Instant now, Duration elapsed, Duration queue);

  Instant began_at_ = kNever;
  Instant observed_at_ = kLongAgo;
  Duration queue_{};
  Duration mean_{};
  HeldMean lag_, common_lag_;
  std::array<Duration, 6> lows_{};  // of that mean, in each span of the last half minute
  Instant span_began_at_ = kLongAgo;
  double held_ = 0;  // the level, and beyond 1 the time for which it will stay there
  double pressure_ = 0;
  double surge_ = 0;
};

}  // namespace tidemesh
