#pragma once

#include <deque>

#include "base/frame.h"

namespace tidemesh {

// Puts decoded frames in order, holds each only while an earlier one could still be played, and
// accounts for every frame that it skips.
class Playout {
 public:
  // Appends PlayFrame and MissedFrames to `events`. Plays nothing that may have been sent before `now`,
  // which an earlier run of this node could have played.
  Playout(std::deque<Event>& events, Duration deadline, Instant now);

  // A watch begins with the first frame offered and lasts until stop(). A later run of the same source
  // and track takes over from an earlier one for good. Frames may come in any order, late, or twice.
  // `since_previous` tells when the frame before this one falls due.
  void offer(Instant now, PlayFrame frame, Duration since_previous);
  // This frame is not coming, so nothing should wait for it: its layer was shed.
  void skip(Instant now, StreamId stream, FrameNumber number);
  void stop(StreamId stream);

  void handle_timeout(Instant now);
  Instant next_wake() const;

  struct Tally {
    uint64_t played = 0;
    uint64_t missed = 0;
    Duration delay{};            // typical age on arrival, late frames included
    Instant played_at = kLongAgo;
    Instant offered_at = kLongAgo;
  };
  Tally tally(StreamId stream) const;
};

}  // namespace tidemesh
