#pragma once

#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <sstream>
#include <vector>

namespace tidemesh::meeting {

// So many from 1 on, unless TIDEMESH_DRAWN_SEEDS=FIRST,COUNT names others.
inline std::vector<uint64_t> drawn_seeds(size_t count) {
  uint64_t first = 1;
  char comma = 0;
  if (const char* chosen = std::getenv("TIDEMESH_DRAWN_SEEDS"))
    std::istringstream{chosen} >> first >> comma >> count;
  std::vector<uint64_t> all(count);
  std::iota(all.begin(), all.end(), first);
  return all;
}

}  // namespace tidemesh::meeting
