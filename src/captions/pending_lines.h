#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/result.h"

namespace tidemesh::captions {

// The lines that a node has taken while the keepers could not save them.
class PendingLines {
 public:
  // With the node's answer to each line.
  void note(const nlohmann::json& done);
  // Asks the node about each again, and fails unless all are saved by now.
  Result<> check(const std::filesystem::path& api_socket) const;

 private:
  std::vector<std::string> ids_;
};

}  // namespace tidemesh::captions
