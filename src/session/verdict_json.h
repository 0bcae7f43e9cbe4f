#pragma once

#include <nlohmann/json_fwd.hpp>

#include "meeting/verdict.h"

namespace tidemesh {

// As the local API gives it. docs/api.md has the keys.
nlohmann::ordered_json verdict_to_json(const meeting::Verdict& verdict);

}  // namespace tidemesh
