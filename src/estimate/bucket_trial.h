#pragma once

#include <array>

#include "estimate/byte_log.h"
#include "estimate/queue_monitor.h"

namespace tidemesh {

// Looks for room on a short downlink that is a token bucket, without flooding it.
//
// A burst shows nothing there, as it passes on saved tokens. But from a moment when a queue stood, no more
// can arrive than the line's rate allows. So this pads the line to a little over that rate until a short
// queue stands again, and then rests. If none comes, the line has grown.
class BucketTrial {
 public:
  void on_sample(const DelaySample& sample);
  // Call about ten times a second. `line` is the whole line's rate, and `others` what colleagues take of it,
  // which can be more: on saved tokens, or by their word alone.
  void update(Instant now, const ByteLog& received, Rate line, Rate others);
  // How many bytes to ask others for now.
  size_t poll_padding();
  bool has_found_room() const { return found_room_; }

 private:
  QueueMonitor monitor_{50ms};  // for the jitter
  std::array<Duration, 3> latest_{};
  size_t samples_ = 0;
  Instant updated_at_ = kNever;
  double saved_ = 0;  // what the line could have carried since the latest queue, and did not
  bool resting_ = true;
  double owed_ = 0;  // to be asked for
  double asked_ = 0;
  bool found_room_ = false;
};

}  // namespace tidemesh
