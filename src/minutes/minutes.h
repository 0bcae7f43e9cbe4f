#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "base/result.h"

namespace tidemesh::minutes {

// Asks the node at that socket, and may wait for 20 s. It gives the `done` of the action `minutes`, which
// docs/minutes.md describes. An empty `day` means the latest call's.
Result<nlohmann::json> take(const std::filesystem::path& api_socket, const std::string& day,
                            const std::string& language);

}  // namespace tidemesh::minutes
