#pragma once

#include "base/frame.h"

namespace tidemesh {

// Refuses the frames of an application that ignores its target, so that it harms nobody else. An encoder
// that follows late, overshoots by a fifth or now and then makes the largest frame allowed is never refused.
class Policer {
 public:
  // `allowed` is the highest target that the application may still be following.
  bool admit(Instant now, size_t bytes, Rate allowed);

 private:
  double excess_bytes_ = 0;
  Instant counted_at_ = kLongAgo;
};

}  // namespace tidemesh
