#pragma once

#include "base/time.h"
#include "demo/canvas.h"

namespace tidemesh::lab {

enum class Hair : uint8_t { flowing, cropped, bun, bearded, scarf, curly };

// A drawn person in a room, who sways, blinks and speaks: what a synthetic speaker's camera sees.
class Portrait {
 public:
  // All else about the person and the room is drawn from `seed`.
  Portrait(Hair hair, uint64_t seed, int height_px);

  // `loudness`, from 0 to 1, opens the mouth. The picture is valid until the next call.
  const Canvas& draw(Duration at, double loudness);

 private:
  void draw_body();
  void draw_hair_behind();
  void draw_head();
  void draw_hair_in_front();
  void draw_eyes(double glance, bool shut);
  void draw_mouth(double glance, double loudness);

  Canvas room_;
  Canvas canvas_;
  Hair hair_;
  Colour skin_{}, hair_colour_{}, shirt_{};
  bool vest_ = false;
  bool glasses_ = false;
  double phase_s_ = 0;
  double nearness_ = 1;
};

}  // namespace tidemesh::lab
