#pragma once

#include <cstdlib>
#include <string_view>

namespace tidemesh::meeting {

// For journal/shared-state.md: TIDEMESH_TRIAL names a rival design to run instead.
inline bool on_trial(std::string_view design) {
  static const char* const chosen = std::getenv("TIDEMESH_TRIAL");
  return chosen && design == chosen;
}

}  // namespace tidemesh::meeting
