#pragma once

#include <algorithm>
#include <optional>

#include "base/rate.h"

namespace tidemesh::guest {

// How much a host's loop has time to send. A packet to a guest costs several times one to a member, so a wide
// line outruns a core. This goes by the share of the time that the loop works, and so is known before it
// lags.
class ProcessorRoom {
 public:
  void note_turn(Duration work);
  // Call it at each tick, with all that the node has lately been sending.
  void update(Instant now, Rate upload);
  // The part of that line which the loop could fill.
  Rate within(Rate line) const { return most_ ? std::min(line, *most_) : line; }

 private:
  Duration work_{};  // since the last update
  Instant updated_at_ = kLongAgo;
  double busy_ = 0;
  Rate upload_;
  std::optional<Rate> most_;
};

}  // namespace tidemesh::guest
