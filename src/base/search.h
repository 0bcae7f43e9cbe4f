#pragma once

#include <cstddef>

namespace tidemesh {

// As std::lower_bound, whose branches the processor would guess wrong half of the time.
size_t count_below(const auto& sorted, const auto& key) {
  size_t first = 0;
  for (size_t left = sorted.size(); left > 0; left /= 2)
    first += (sorted[first + left / 2] < key) * (left - left / 2);
  return first;
}

}  // namespace tidemesh
