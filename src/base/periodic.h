#pragma once

#include "base/time.h"

namespace tidemesh {

// Something to do every so often. Rounds that were slept through are not made up.
class Periodic {
 public:
  Periodic(Duration period, Instant first) : period_(period), next_(first) {}

  // True once a period.
  bool due(Instant now) {
    if (now < next_) return false;
    next_ += period_ * ((now - next_) / period_ + 1);
    return true;
  }

  Instant next() const { return next_; }

 private:
  Duration period_;
  Instant next_;
};

}  // namespace tidemesh
