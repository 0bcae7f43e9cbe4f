#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "base/audience.h"
#include "base/file_id.h"
#include "base/result.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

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

CLI::Option* add_room_option(CLI::App& command, std::optional<RoomNumber>& room);
// Sends a message, waits until it is safe, and prints how far it has come. It is refused unless the user is
// in that room. With none, it is for everybody, and is refused if the user may believe otherwise.
Result<> say(const std::filesystem::path& socket, const std::string& text, std::optional<FileId> file,
             std::optional<RoomNumber> room);
// Gives each message once, in order. Fails afterwards if there may be more.
Result<> read_chat(NodePaths paths, bool keep_following,
                   const std::function<void(const nlohmann::json&)>& show);

void add_meeting_commands(const AddCommand& add, NodePaths paths);

// Gives a node that has only just started the time to catch up, waits until the action is saved, and prints
// what the action gives, if anything.
Result<> act_and_print(const std::filesystem::path& socket, const nlohmann::json& action);
// For an action whose answer has a verdict. The node itself waits for that.
Result<nlohmann::json> ask_node(const std::filesystem::path& socket, const nlohmann::json& action);

}  // namespace tidemesh
