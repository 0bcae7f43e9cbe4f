#pragma once

#include <cstdint>

#include "base/time.h"

namespace tidemesh {

// The age past which a frame is in time, but in the tail: too close to its deadline.
Duration tail_age(Duration deadline);

// What a receiver bids, in symbols, for a frame not to come close to its deadline. It rises until few do,
// so parity goes to the receivers with the worst delay, and only as much as they need.
class TailPrice {
 public:
  explicit TailPrice(Duration deadline);

  // A frame was complete at this age.
  void add(Duration age);
  void count_symbol(bool useful);
  uint8_t symbols() const { return static_cast<uint8_t>(price_); }

 private:
  const Duration keen_age_;
  const Duration thrifty_age_;
  Duration tail_age_;  // between those two, by how much this receiver already wastes
  double waste_ = 0;
  double price_ = 0;
};

}  // namespace tidemesh
