#pragma once

#include "base/time.h"

namespace tidemesh {

// A camera with a thumbnail need not encode a video that nobody watches. That spares a browser about a tenth
// of a core: see journal/page-fit.md.
class VideoPause {
 public:
  explicit VideoPause(Instant now = kLongAgo) : watched_at_(now) {}

  void update(Instant now, bool is_watched) {
    if (is_watched) watched_at_ = now;
    is_on_ |= now > watched_at_ + kUnwatchedFor;
  }
  bool is_on() const { return is_on_; }
  // Video begins again with its key frame, which waits for all who have turned to it together. So the caller
  // asks for one, and ends the pause when that is due.
  bool should_end(Instant now) const { return is_on_ && watched_at_ == now; }
  void end() { is_on_ = false; }

 private:
  // A new camera's video has by then shown what its line carries.
  static constexpr Duration kUnwatchedFor = 3s;

  Instant watched_at_;
  bool is_on_ = false;
};

}  // namespace tidemesh
