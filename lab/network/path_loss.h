#pragma once

#include "base/random.h"
#include "base/time.h"

namespace tidemesh::lab {

// Loss on one direction of one path: Gilbert's two states, where everything sent in the bad one is lost.
class PathLoss {
 public:
  // `loss` is the share lost in the long run, and `burst` the mean length of a run of losses.
  bool loses(Duration now, double loss, double burst, Random& random) {
    const bool afresh = burst <= 1 || now - last_sent_ >= kForgetsAfter;
    last_sent_ = now;
    if (afresh || loss >= 1) {
      bad_ = random.chance(loss);
    } else if (bad_) {
      bad_ = !random.chance(1 / burst);
    } else {
      bad_ = random.chance(loss / (burst * (1 - loss)));
    }
    return bad_;
  }

 private:
  static constexpr Duration kForgetsAfter = 100ms;
  Duration last_sent_ = -kForgetsAfter;
  bool bad_ = false;
};

}  // namespace tidemesh::lab
