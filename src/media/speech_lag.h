#pragma once

#include "base/time.h"

namespace tidemesh::media {

// Speech is laid end to end, so what comes in a burst pushes all that follows behind its picture. With no
// pause in the sound that would last for good. This says which packets to leave out, so that it does not.
class SpeechLag {
 public:
  static constexpr Duration kMost = 500ms;

  // For a packet that belongs at that time, and could only go so much later.
  bool keeps(Duration time, Duration lag) {
    if (lag <= kInStep) in_step_at_ = time;
    return lag <= kMost && time - in_step_at_ <= kPatience;
  }

 private:
  static constexpr Duration kInStep = 40ms;  // one picture
  static constexpr Duration kPatience = 1s;  // a source that sends in batches is in step at the start of each

  Duration in_step_at_{};
};

}  // namespace tidemesh::media
