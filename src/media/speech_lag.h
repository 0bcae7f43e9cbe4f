#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace tidemesh::media {

// Speech is laid end to end, so what comes in a burst pushes all that follows behind its picture. With no
// pause in the sound that would last for good. This says which packets to leave out, so that it does not.
//
// A source that sends only batches is in step again by the start of each, so those are kept whole.
class SpeechLag {
 public:
  // Until the source has shown how it sends, a burst is taken for one of these.
  enum class Burst : uint8_t { backlog, batch };

  explicit SpeechLag(Burst first) : batched_(first == Burst::batch) {}

  // For a packet that belongs at that time, and could only go so much later. `came` is by any steady clock.
  bool keeps(Duration time, Duration lag, Duration came) {
    if (!came_ || came - *came_ > kBurstLasts) {
      // A feed dates a batch back by up to its length, and half as much again allows for uneven ones.
      if (came_)
        batched_ =
            *came_ - run_began_ <= kBurstLasts && lag <= std::min(came - *came_, kMostDatedBack) * 3 / 2;
      run_began_ = came;
    }
    paced_ = came != run_began_ && came - *came_ >= kLeastPace ? paced_ + 1 : 0;
    came_ = came;
    if (lag <= kInStep) in_step_at_ = time;
    if (batched_ && paced_ < 2 && came - run_began_ <= kBurstLasts) return lag <= kLongestBatch;
    return lag <= kMost && time - in_step_at_ <= kPatience;
  }

 private:
  static constexpr Duration kMost = 500ms;
  static constexpr Duration kInStep = 40ms;  // one picture
  static constexpr Duration kPatience = 1s;
  static constexpr Duration kBurstLasts = 250ms;
  static constexpr Duration kLeastPace = 15ms;    // of live speech
  static constexpr Duration kLongestBatch = 10s;  // a segment of HLS
  static constexpr Duration kMostDatedBack = 1s;

  Duration in_step_at_{};
  std::optional<Duration> came_;  // the latest packet
  Duration run_began_{};          // of packets with no pause between them
  int paced_ = 0;                 // packets in a row that came one by one
  bool batched_;
};

}  // namespace tidemesh::media
