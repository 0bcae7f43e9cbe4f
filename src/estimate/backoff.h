#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidemesh {

// A wait that doubles each time it proves to have been too short.
class Backoff {
 public:
  Backoff(Duration least, Duration most) : least_(least), most_(most), wait_(least) {}

  Duration wait() const { return wait_; }
  bool is_lengthened() const { return wait_ > least_; }
  void lengthen() { wait_ = std::min(2 * wait_, most_); }
  void reset() { wait_ = least_; }

 private:
  Duration least_;
  Duration most_;
  Duration wait_;
};

}  // namespace tidemesh
