#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace tidemesh::api {

// For the user, where a `done` has `copies`.
inline std::string describe_copies(size_t copies) {
  if (copies == 0) return "Saved here, but on no other member's disk yet. Keep the node running until it is.";
  return fmt::format("Saved here and by {}, which is fewer than three.",
                     copies == 1 ? "one other member" : "two other members");
}

// The same for a caption's `done`. Empty if three other members have it.
inline std::string describe_saving(const nlohmann::json& done) {
  if (done.contains("pending"))
    return "Pending until a majority of the keepers is here. Keep the node running; `tidemesh chair` names "
           "them.";
  return done.contains("copies") ? describe_copies(done["copies"]) : "";
}

}  // namespace tidemesh::api
