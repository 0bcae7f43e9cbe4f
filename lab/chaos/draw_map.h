#pragma once

#include <vector>

#include "chaos/dice.h"

namespace tidemesh::lab {

// Round trips in ms between the regions of a made-up world: one town, a continent, the globe, or a
// countryside with so many places that there are no clusters to find.
std::vector<std::vector<double>> draw_map(Dice& dice, size_t peers);

}  // namespace tidemesh::lab
