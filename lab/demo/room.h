#pragma once

#include "base/random.h"
#include "demo/canvas.h"

namespace tidemesh::lab {

// Paints a room for somebody to sit in the middle of.
void draw_room(Canvas& canvas, Random& random);

// One of a few colours, given as 0xRRGGBB.
inline Colour one_of(std::initializer_list<uint32_t> colours, Random& random) {
  return Colour{colours.begin()[random.below(colours.size())]};
}

}  // namespace tidemesh::lab
