#pragma once

#include <deque>

#include "media/format.h"

// Which frames need which: said on the way into a meeting, and obeyed on the way out.
namespace tidemesh::media {

// Gives one track's frames their FrameInfo. A frame can name only one reference, so reference frames form
// one chain in layer 0, and disposable frames hang from it in layer 1.
class Labeller {
 public:
  explicit Labeller(Codec codec) : codec_(codec) {}

  // Nothing if no viewer could decode it. Every frame that is labelled must be published.
  std::optional<FrameInfo> label(const FeedFrame& frame, Instant now);
  // A frame was not published after all.
  void break_chain() { since_reference_.reset(); }

 private:
  Duration capture_lead(Duration feed_time, Instant now);

  Codec codec_;
  std::optional<uint16_t> since_reference_;  // frames; nothing while waiting for a key frame
  Instant feed_origin_ = kLongAgo;           // when the feed's clock read zero, going by its promptest frames
  Instant window_origin_ = kLongAgo;         // the same, going only by those of the present window
  Instant window_began_ = kLongAgo;
};

// Lets a video frame through only if all that it needs went through before it.
class DecodeGate {
 public:
  bool admit(const PlayFrame& frame);
  // The decoder has lost what it was given.
  void reset() { admitted_.clear(); }

 private:
  StreamId stream_{};
  std::deque<FrameNumber> admitted_;  // the latest since a key frame, in order
};

}  // namespace tidemesh::media
