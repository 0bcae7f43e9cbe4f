#pragma once

#include <cstdint>

#include "base/rate.h"

namespace tidemesh {

// How a viewer fares, or the one in the middle of several.
struct ViewerLoad {
  float wait_ms = 0;  // for a core, at each turn
  float missed = 0;   // the share of its frames

  // Above 1 if it is short of processor. A wait alone is no sign, since a call with time to spare can bear a
  // long one. Nor are misses, which have many causes.
  double shortage() const;
};

// By how many steps a camera has slowed down for its viewers' processors. The first three take it from its
// ceiling to its floor, and the rest cost frames a second.
//
// A wait for a core says that there is too much work, but not by how much, so no fair rate can be reckoned
// from it. The camera takes a step, and looks again. See journal/frame-rate.md.
class Slowdown {
 public:
  static constexpr uint8_t kMostSteps = 6;

  // Call about ten times a second. `usual_steps` are those of the camera in the middle, which this one keeps
  // close to.
  void update(Instant now, ViewerLoad viewers, uint8_t usual_steps);
  uint8_t steps() const { return steps_; }

  // The level at which a camera sends after so many: see frame_rate.h.
  static Rate level_after(uint8_t steps, RateRange range);

 private:
  void slow_down(Instant now, double shortage, uint8_t usual_steps);
  void speed_up(Instant now);
  bool has_room(Instant now, uint8_t usual_steps) const;

  uint8_t steps_ = 0;
  Instant updated_at_ = kLongAgo;
  Instant slowed_at_ = kLongAgo;
  Instant sped_up_at_ = kLongAgo;
  Instant short_since_ = kNever;
  Instant short_at_ = kLongAgo;
  double wait_ms_ = 0;
  // Where it last sped up. If that had to be taken back, it stops there until the wait is far shorter, or its
  // patience has run out.
  uint8_t tried_from_ = 0;
  double tried_at_ms_ = 0;
  uint8_t stops_at_ = 0;
  double wait_at_stop_ms_ = 0;
  Duration patience_{};
};

}  // namespace tidemesh
