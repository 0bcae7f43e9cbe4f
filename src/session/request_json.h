#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

#include "base/result.h"

namespace tidemesh {

// The one reader of the JSON that clients, pages and guests send. It takes time in proportion to the text,
// and gives nothing so deep that copying it could use up the stack. `what` names the request in a refusal.
Result<nlohmann::json> parse_request(std::string_view text, size_t most_bytes, std::string_view what);

}  // namespace tidemesh
