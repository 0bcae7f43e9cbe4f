#pragma once

#include <algorithm>

#include "base/frame.h"

namespace tidemesh {

// Whether frames keep failing to come. Their source numbers and signs them, so each one that does come shows
// how many did not, whatever the upstream says.
class Shortfall {
 public:
  // `next` is the number after the newest so far.
  void add(FrameNumber number, FrameNumber next) {
    const float skipped = number < next ? -1 : std::min(static_cast<float>(number - next), kMostOfOneGap);
    missed_ = std::clamp(missed_ + skipped - kForgivenPerFrame, 0.f, kGrave + kMostOfOneGap);
  }
  bool is_grave() const { return missed_ >= kGrave; }
  bool is_slight() const { return missed_ < kGrave / 2; }

 private:
  static constexpr float kGrave = 10;
  static constexpr float kMostOfOneGap = 6;  // one outage is not a habit
  static constexpr float kForgivenPerFrame = 0.05f;

  float missed_ = 0;
};

}  // namespace tidemesh
