#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidemesh {

// Tells a wait for a core from a node's own work. One frame for 65 guests outlasts a beat, and the next turn
// is then late on a machine with room to spare. Only a node that cannot catch up is short of its core.
class OwnWork {
 public:
  void end_turn(Instant now) { ended_at_ = now; }

  // Of a turn that begins now, so long after its beat.
  Duration wait_in(Instant now, Duration late) {
    if (now - late >= ended_at_) caught_up_at_ = now;
    return now - caught_up_at_ > kLongestBurst ? late : std::min(late, now - ended_at_);
  }

 private:
  // A new speaker's key frame for 128 guests takes about this long.
  static constexpr Duration kLongestBurst = 50ms;

  Instant ended_at_ = kLongAgo;
  Instant caught_up_at_ = kLongAgo;
};

}  // namespace tidemesh
