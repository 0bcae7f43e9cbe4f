#pragma once

#include <cstddef>

namespace tidemesh {

// That one node lists. The rest of its directory is kept spare.
inline constexpr size_t kMostNodes = 7936;

}  // namespace tidemesh
