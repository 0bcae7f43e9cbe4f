#pragma once

#include <optional>

#include "base/random.h"
#include "rate/train.h"

namespace tidemesh {

// Proves that an uplink carries more than it is believed to, by timing the tail of a short train of padding.
// If B bytes enter a link from time t and the last has left it by t + d, the link carries at least B / d.
// Jitter and other queues only lengthen d, so the proof errs on the low side.
class UplinkProber {
 public:
  explicit UplinkProber(uint64_t seed) : random_(seed) {}

  // How many full datagrams of padding to send now, back to back; mostly none.
  size_t poll_train(Instant now, Rate capacity);
  // Takes every outward sample.
  void on_sample(const DelaySample& sample);
  // What the last train proved, once and when its samples are in. `busy`: more capacity would be used.
  // `capped`: a cap limits the harm of proving too much.
  std::optional<Rate> poll_proof(Instant now, Rate capacity, bool busy, bool capped);
  // The link was overrun: forgets any train under way, and checks the new belief once the queue has gone.
  void on_congestion(Instant now, Instant drained_at);
  bool under_way() const { return train_.has_value(); }

 private:
  Random random_;
  Instant next_at_ = kLongAgo;
  Duration pause_{};
  std::optional<Train> train_;
  int lone_trains_ = 0;  // in a row, that had one tail and showed a rise
  Rate lone_proof_;      // the least of theirs
  Instant raised_at_ = kLongAgo;
  Duration distrust_{};  // the least pause, while trains keep proving what the link does not sustain
};

}  // namespace tidemesh
