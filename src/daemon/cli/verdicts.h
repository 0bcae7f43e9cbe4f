#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "base/result.h"

// How a command ends that has printed a part of the meeting's record.
namespace tidemesh {

// For after the rows. `answer` has the node's verdict on them, and `what` names them.
Result<> conclude_by(const nlohmann::json& answer, std::string_view what);
// The rows are all that is within reach, but some nodes are silent.
bool is_whole_but_for_silent(const Error& error);
int exit_code_of(const Error& error);

}  // namespace tidemesh
