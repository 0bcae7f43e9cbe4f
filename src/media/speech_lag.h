#pragma once

#include <algorithm>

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
    if (!has_come_ || came - came_ > kBurstLasts) {
      // A feed dates a batch back by up to its length, and half as much again allows for uneven ones.
      if (has_come_)
        batched_ = came_ - run_began_ <= kBurstLasts && lag <= std::min(came - came_, kMostDatedBack) * 3 / 2;
      run_began_ = came;
      began_in_step_ = lag <= kMost;
    }
    paced_ = came != run_began_ && came - came_ >= kLeastPace ? paced_ + 1 : 0;
    came_ = came;
    has_come_ = true;
    if (lag <= kInStep) in_step_at_ = time;
    if (batched_ && is_burst()) return lag <= kLongestBatch;
    return lag <= kMost && time - in_step_at_ <= kPatience;
  }

  // Whether the latest packet is part of a burst that only a pause after it would show to be a batch.
  bool may_be_batch() const { return began_in_step_ && is_burst(); }
  bool has_paused(Duration now) const { return has_come_ && now - came_ > kBurstLasts; }

  static constexpr Duration kLongestBatch = 10s;  // a segment of HLS

 private:
  bool is_burst() const { return paced_ < 2 && came_ - run_began_ <= kBurstLasts; }

  static constexpr Duration kMost = 500ms;
  static constexpr Duration kInStep = 40ms;  // one picture
  static constexpr Duration kPatience = 1s;
  static constexpr Duration kBurstLasts = 250ms;
  static constexpr Duration kLeastPace = 15ms;  // of live speech
  static constexpr Duration kMostDatedBack = 1s;

  Duration in_step_at_{};
  bool has_come_ = false;
  Duration came_{};            // the latest packet
  Duration run_began_{};       // of packets with no pause between them
  int paced_ = 0;              // packets in a row that came one by one
  bool began_in_step_ = true;  // that run
  bool batched_;
};

}  // namespace tidemesh::media
