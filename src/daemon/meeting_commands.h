#pragma once

#include <filesystem>
#include <functional>

#include "base/result.h"

namespace CLI {
class App;
}

// `tidemesh chair`, `chat`, `hand`, `attendance` and `meetings`.
namespace tidemesh {

// Where the node is. Both are known only once the command line has been read.
struct NodePaths {
  const std::filesystem::path& state;
  const std::filesystem::path& socket;
};

// Put before a word of a message, it keeps the parser from giving that word a meaning. No argument can hold
// it.
inline constexpr char kLiteralMark = '\0';

// Adds a command that has the flags common to all: to `parent`, or at the top if that is null.
using AddCommand = std::function<CLI::App&(CLI::App* parent, const std::string& name,
                                           const std::string& purpose, std::function<Result<>()> action)>;

void add_meeting_commands(const AddCommand& add, NodePaths paths);

}  // namespace tidemesh
