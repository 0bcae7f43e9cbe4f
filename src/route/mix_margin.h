#pragma once

#include "base/time.h"

namespace tidemesh {

// How many mixes a ward wants beyond the losses that it expects, in standard deviations of those. It rises
// with the misses that more mixes might have saved.
class MixMargin {
 public:
  MixMargin();

  // A guarded frame's deadline has passed.
  void count_frame(bool missed) {
    ++frames_;
    missed_ += missed;
  }
  // Call ten times a second.
  void review(Instant now, double cpu_pressure);

  double deviations() const { return deviations_; }

 private:
  double deviations_;
  int frames_ = 0;  // this and the next are since the last review
  int missed_ = 0;
  Instant outage_at_ = kLongAgo;
};

}  // namespace tidemesh
