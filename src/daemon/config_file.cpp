#include "daemon/config_file.h"

#include <toml++/toml.h>

#include <algorithm>
#include <cstdlib>

namespace tidemesh {
namespace {

std::optional<std::string> as_typed(const toml::node& value) {
  if (value.is_string()) return value.value<std::string>();
  if (value.is_boolean()) return fmt::format("{}", *value.value<bool>());
  if (value.is_integer()) return fmt::format("{}", *value.value<int64_t>());
  if (value.is_floating_point()) return fmt::format("{}", *value.value<double>());
  return std::nullopt;
}

}  // namespace

std::filesystem::path default_config_file() {
  const char* config = std::getenv("XDG_CONFIG_HOME");
  const char* home = std::getenv("HOME");
  const auto folder = config && *config ? std::filesystem::path{config}
                                        : std::filesystem::path{home ? home : "."} / ".config";
  return folder / "tidemesh/config.toml";
}

Result<Settings> read_config_file(const std::filesystem::path& path) {
  toml::table table;
  try {
    table = toml::parse_file(path.native());
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: {}; correct the file, or name another with --config", path.native(),
                error.source().begin.line, error.description());
  }
  Settings settings;
  for (const auto& [key, value] : table) {
    std::string flag{key.str()};
    std::ranges::replace(flag, '_', '-');
    const toml::array values = value.is_array() ? *value.as_array() : toml::array{value};
    for (const toml::node& one : values) {
      const std::optional<std::string> typed = as_typed(one);
      if (!typed) return fail("{}: give {} a string, a number, or true or false", path.native(), key.str());
      settings[flag].push_back(*typed);
    }
  }
  return settings;
}

}  // namespace tidemesh
