#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

// The local API's `overview`, for a terminal.
namespace tidemesh {

std::string describe_overview(const nlohmann::json& overview);
std::string describe_forecast(const nlohmann::json& forecast);

}  // namespace tidemesh
