#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

// What the local API says of the meeting, for a person. Each gives whole lines.
namespace tidemesh {

std::string describe_meeting(const nlohmann::json& state);
// Nothing for a node that is admitted.
std::string describe_standing(const nlohmann::json& state);
std::string describe_message(const nlohmann::json& message);

}  // namespace tidemesh
