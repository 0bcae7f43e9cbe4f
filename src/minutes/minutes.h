#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "base/result.h"

namespace tidemesh::minutes {

// A guest gets none of the chat of its host's working groups.
enum class For : bool { own_user, guest };

// Asks the node at that socket, and may wait for 20 s. It gives the `done` of the action `minutes`, which
// docs/minutes.md describes. An empty `day` means the latest call's.
Result<nlohmann::json> take(const std::filesystem::path& api_socket, const std::string& day,
                            const std::string& language, For whom = For::own_user);

}  // namespace tidemesh::minutes
