#pragma once

#include <deque>

#include "estimate/byte_log.h"

namespace tidemesh {

// Tells which target an encoder is following at present, which may be an earlier one than it was last given.
// Prices are worked out from that, so a late encoder does not have its rate cut twice for one shortage.
class EncoderMeter {
 public:
  void on_frame(Instant now, size_t bytes) { frames_.add(now, bytes); }
  // Call about ten times a second.
  void update(Instant now, Rate target);

  // Always among the recent targets, so it is free of the frames' noise while the target holds still.
  Rate following() const { return following_; }
  Rate highest_recent_target() const { return highest_; }

 private:
  struct Given {
    Instant at;
    Rate target;
  };

  ByteLog frames_;
  std::deque<Given> given_;
  double overshoot_ = 1;  // output over target, in calm times
  Rate following_;
  Rate highest_;
};

}  // namespace tidemesh
