#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "base/result.h"

namespace tidemesh {
// A flat TOML file whose keys are the names of flags. Each value is given as it would be typed after its
// flag.
using Settings = std::map<std::string, std::vector<std::string>>;
Result<Settings> read_config_file(const std::filesystem::path& path);

}  // namespace tidemesh
