#pragma once

#include <algorithm>

#include "base/frame.h"

namespace tidemesh {

// A mix names a frame by the low byte of its number. This is a frame of the same stream to complete that
// from.
struct Landmark {
  FrameNumber number = 0;
  Instant sent_at;

  // The number with this low byte that is nearest.
  FrameNumber near(uint8_t low_byte) const {
    return number + static_cast<FrameNumber>(static_cast<int8_t>(low_byte - static_cast<uint8_t>(number)));
  }
  // Whether near() is sure to be right for a frame of that time, at up to 120 frames a second.
  bool is_sure_at(Instant time) const { return time - sent_at < 1s; }
  // Where the stream has got to by then, if it was cut off rather than paused.
  Landmark carried_to(Instant time, Duration frame_interval) const {
    return {number + static_cast<FrameNumber>((time - sent_at) / std::max<Duration>(frame_interval, 1ms)),
            time};
  }
};

}  // namespace tidemesh
