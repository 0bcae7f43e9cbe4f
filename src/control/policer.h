#pragma once

#include "base/frame.h"

namespace tidemesh {

// Refuses the frames of an application that ignores its target, so that it harms nobody else. An encoder
// that follows late, overshoots by a fifth or now and then makes the largest frame allowed is never refused.
class Policer {
 public:
  // Over time it admits this many times what is allowed.
  static constexpr double kTolerance = 1.4;

  // `allowed` is the highest target that the application may still be following.
  bool admit(Instant now, size_t bytes, Rate allowed);
  // A new one would do the same.
  bool is_rested(Instant now, Rate allowed) const { return excess_at(now, allowed) == 0; }

 private:
  double excess_at(Instant now, Rate allowed) const;

  double excess_bytes_ = 0;
  Instant counted_at_ = kLongAgo;
};

}  // namespace tidemesh
