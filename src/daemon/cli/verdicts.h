#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "client/within_reach.h"

// How a command ends that has printed a part of the meeting's record.
namespace tidemesh {

// For after the rows. `answer` has the node's verdict on them, and `what` names them.
Result<> conclude_by(const nlohmann::json& answer, std::string_view what);
// The lines of `chair show` on them.
std::string describe_keepers(const nlohmann::json& state);
// Why the keepers have not saved something, by the meeting's state.
std::string describe_pending(const nlohmann::json& state);

}  // namespace tidemesh
