#pragma once

#include <nlohmann/json_fwd.hpp>

#include "meeting/keeping/quorum.h"

namespace tidemesh {

// As the local API gives it. docs/api.md has the keys.
nlohmann::ordered_json verdict_to_json(const meeting::Verdict& verdict);
// To the meeting's state.
void add_keepers_to(nlohmann::ordered_json& state, const meeting::Quorum& quorum,
                    std::span<const meeting::CarriedOn> carried_on);

}  // namespace tidemesh
