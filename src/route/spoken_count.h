#pragma once

#include <optional>

#include "base/frame.h"

namespace tidemesh {

// Frame numbers from `first`, and below `end`.
struct FrameSpan {
  FrameNumber first = 0;
  FrameNumber end = 0;
};

// How many frames a speaker has sent, by the word of upstreams. Speech pauses, so nothing else tells silence
// from the loss of every frame. That word is not signed: it may raise a warning, and must steer nothing.
class SpokenCount {
 public:
  // What it counts cannot be played after `due_at`.
  void note(Instant now, FrameNumber count, Instant due_at) {
    due_ = due(now).value_or(FrameSpan{count, count});
    latest_ = count;
    if (now < pending_due_at_) return;
    pending_ = count;
    pending_due_at_ = due_at;
  }

  FrameNumber latest() const { return latest_; }
  // Those sent since the first word, whose time is up.
  std::optional<FrameSpan> due(Instant now) const {
    return due_ && now >= pending_due_at_ ? FrameSpan{due_->first, pending_} : due_;
  }

 private:
  std::optional<FrameSpan> due_;
  FrameNumber latest_ = 0;
  FrameNumber pending_ = 0;
  Instant pending_due_at_ = kLongAgo;
};

}  // namespace tidemesh
