#pragma once

#include <fmt/format.h>

namespace tidemesh::api {

// For the user, where a `done` has `copies`.
inline std::string describe_copies(size_t copies) {
  if (copies == 0) return "Saved here, but on no other member's disk yet. Keep the node running until it is.";
  return fmt::format("Saved here and by {}, which is fewer than three.",
                     copies == 1 ? "one other member" : "two other members");
}

}  // namespace tidemesh::api
