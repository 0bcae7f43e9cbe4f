#pragma once

#include <optional>

#include "base/frame.h"
#include "base/result.h"
#include "wire/frame_seal.h"

namespace tidemesh {

// Numbers and times the frames of one of this node's own tracks.
class OwnTrack {
 public:
  struct Numbered {
    FrameNumber number;
    PlainFrame frame;
  };
  Result<Numbered> accept(Instant handed_at, const FrameInfo& info, ByteView data);

  bool on = false;

 private:
  FrameNumber next_number_ = 0;
  Instant previous_at_ = kLongAgo;
};

// Merges viewers' requests for a key frame, and limits them, so that one bad link cannot force key frames
// on everybody.
class KeyFrameLimiter {
 public:
  void request() { wanted_ = true; }
  void key_frame_sent(Instant now);
  // Whether to ask the encoder now.
  bool poll(Instant now);

 private:
  bool wanted_ = false;
  Instant quiet_until_ = kLongAgo;
  Instant paid_until_ = kLongAgo;
};

}  // namespace tidemesh
