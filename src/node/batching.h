#pragma once

#include <cstddef>

#include "base/time.h"

namespace tidemesh {

// How long a host lets datagrams gather before it gives its node another turn. The daemon and the simulator
// both go by this.
//
// Under load, waking up costs more than the work itself. But all that a node sends has sat through its wait,
// so the few nodes that send most of a meeting's datagrams wait half as long as the rest.
class Batching {
 public:
  static constexpr Duration kUsual = std::chrono::milliseconds{2};

  Batching(Duration longest, Instant now) : longest_(longest), since_(now) {}

  void on_turn(Instant now, size_t received, size_t sent);
  // Zero while so little arrives that each datagram can have a turn of its own.
  Duration wait() const { return wait_; }

 private:
  const Duration longest_;
  Duration wait_{};
  Instant since_;
  size_t wakes_ = 0;  // that there would have been since then without batching
  double sent_per_second_ = 0;
  size_t sent_ = 0;
};

}  // namespace tidemesh
