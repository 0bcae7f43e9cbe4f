#pragma once

#include <cmath>

#include "base/time.h"

namespace tidemesh {

// How far an average with this memory moves towards a new value that has held for `elapsed`.
inline double weight_of(Duration elapsed, Duration memory) {
  return 1 - std::exp(-to_ms(elapsed) / to_ms(memory));
}

}  // namespace tidemesh
