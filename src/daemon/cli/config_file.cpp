#include "daemon/cli/config_file.h"

#include <toml++/toml.h>

#include <algorithm>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

std::optional<std::string> as_typed(const toml::node& value) {
  if (value.is_string()) return value.value<std::string>();
  if (value.is_boolean()) return fmt::format("{}", *value.value<bool>());
  if (value.is_integer()) return fmt::format("{}", *value.value<int64_t>());
  if (value.is_floating_point()) return fmt::format("{}", *value.value<double>());
  return std::nullopt;
}

// A shell does this for a flag.
Result<std::string> with_home(const std::string& flag, const std::string& value) {
  constexpr std::array<std::string_view, 4> kPaths{"state", "socket", "certificate", "certificate-key"};
  if (!contains(kPaths, flag) || !value.starts_with('~')) return value;
  const char* home = std::getenv("HOME");
  if (!home || !*home || *std::filesystem::path{value}.begin() != "~")
    return fail("write the path of {} in full, without the ~", flag);
  return home + value.substr(1);
}

// A node founds a meeting in whatever folder it is given, so the file must always name the same.
bool names_one_folder(const std::string& state, const std::filesystem::path& file) {
  if (state.starts_with('$') || state.starts_with('%')) return false;
  std::error_code ignored;
  return std::filesystem::path{state}.has_root_directory() ||
         std::filesystem::equivalent(".", std::filesystem::absolute(file, ignored).parent_path(), ignored);
}

}  // namespace

Result<Settings> read_config_file(const std::filesystem::path& path) {
  if (std::error_code ignored; std::filesystem::is_directory(path, ignored))
    return fail("{} is a folder; give --config the file", path.string());
  toml::table table;
  try {
    table = toml::parse_file(path.string());
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: {}; correct the file, or name another with --config", path.string(),
                error.source().begin.line, error.description());
  }
  Settings settings;
  for (const auto& [key, value] : table) {
    std::string flag{key.str()};
    std::ranges::replace(flag, '_', '-');
    const toml::array values = value.is_array() ? *value.as_array() : toml::array{value};
    for (const toml::node& one : values) {
      const std::optional<std::string> typed = as_typed(one);
      if (!typed) return fail("{}: give {} a string, a number, or true or false", path.string(), key.str());
      const Result<std::string> meant = with_home(flag, *typed);
      if (!meant) return fail("{}: {}", path.string(), meant.error().message);
      if (flag == "state" && !names_one_folder(*meant, path))
        return fail(
            "{}: write the path of state in full, or from ~/, as this one changes with the working folder",
            path.string());
      settings[flag].push_back(*meant);
    }
  }
  return settings;
}

}  // namespace tidemesh
