#pragma once

#include <algorithm>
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
  // Of the frame that has just been accepted, and will not be sent.
  void take_back_number() { --next_number_; }
  // Of frames that were lost before they came here, so that viewers count them as missed.
  void skip(uint32_t count) { next_number_ += std::min(count, UINT32_MAX - next_number_); }
  FrameNumber next_number() const { return next_number_; }

  bool on = false;
  bool sent = false;  // it is on, and the meeting allows it

 private:
  FrameNumber next_number_ = 0;
  Instant previous_at_ = kLongAgo;
};

}  // namespace tidemesh
