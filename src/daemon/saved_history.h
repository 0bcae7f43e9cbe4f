#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/result.h"

// A node holds only so much of the chat and the attendance. These add the rest to its answer, from its state
// folder, and fail if that folder does not have it.
namespace tidemesh {

// `held` has the node's messages by their order, and `ids` their ids, which gains those of the rest. Prints
// the rest, each after the held ones that come before it, and leaves the others in `held`.
Result<> merge_saved_chat(const std::filesystem::path& folder, std::map<std::string, nlohmann::json>& held,
                          std::set<std::string>& ids,
                          const std::function<void(const nlohmann::json&)>& print);

// `held` is the node's CSV, and `people` are those who are present.
Result<std::string> merge_saved_attendance(const std::filesystem::path& folder, const std::string& held,
                                           const nlohmann::json& people);

// Fails if the folder has lost some of what it once had. `what` is for the message.
Result<> check_saved_history(const std::filesystem::path& folder, std::string_view what);

}  // namespace tidemesh
