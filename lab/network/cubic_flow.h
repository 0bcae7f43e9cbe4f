#pragma once

#include <deque>
#include <limits>

#include "network/drop_tail.h"

namespace tidemesh::lab {

// A file transfer that never runs out: one TCP flow under Cubic (RFC 9438), packet by packet. Its
// acknowledgements take no room, and it loses only what the queue drops.
class CubicFlow {
 public:
  CubicFlow(Duration start, size_t packet_bytes) : next_at_(start), packet_bytes_(packet_bytes) {}

  Duration next_at() const { return next_at_; }
  // Hears what became of one packet, and offers the queue all that its window then allows.
  void step(DropTail& queue, const DropTail::Shape& shape);

 private:
  struct Sent {
    Duration at;
    Duration known_at;  // when the sender learns its fate
    bool lost;
  };

  void grow(Duration now, Duration round_trip);
  void back_off(Duration now);

  Duration next_at_;
  size_t packet_bytes_;
  std::deque<Sent> in_flight_;
  // All in packets.
  double window_ = 10;
  double reno_window_ = 0;
  double window_at_loss_ = 0;
  double plateau_after_s_ = 0;
  std::optional<Duration> backed_off_at_;  // nothing during slow start
};

}  // namespace tidemesh::lab
