#include "daemon/cli/file_commands.h"

#include <utf8proc.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/algorithms.h"
#include "base/text.h"
#include "client/files.h"
#include "daemon/cli/meeting_wording.h"
#include "daemon/cli/verdicts.h"
#include "meeting/history_kinds.h"

namespace tidemesh {
namespace {

using Json = nlohmann::json;
using Path = std::filesystem::path;

constexpr size_t kListedOfAnId = 8;

Result<Bytes> read_file_to_send(const Path& path) {
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(path, error);
  if (error) return fail("cannot send {} ({})", path.string(), error.message());
  return check_file_size(size).and_then([&]() -> Result<Bytes> {
    Bytes bytes(size);
    std::ifstream in{path, std::ios::binary};
    if (!in.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes)) || in.peek() != EOF)
      return fail("{} cannot be read, or is still being written", path.string());
    return bytes;
  });
}

Result<> send_file(const Path& socket, const Path& path, std::string name, std::optional<RoomNumber> room) {
  if (name.empty()) name = path.filename().string();
  return read_file_to_send(path).and_then([&](const Bytes& bytes) -> Result<> {
    if (!meeting::is_file_name(as_typed(name)))
      return fail("a name must be plain text, of up to {} bytes; give one with --name", kMaxFileNameBytes);
    return Client::connect(socket)
        .and_then([&](Client client) { return put_file(client, bytes); })
        .and_then([&](const FileId& file) { return say(socket, name, file, room); });
  });
}

// A Mac often writes an accent apart from its letter, and a keyboard does not.
std::string composed(const std::string& name) {
  const std::unique_ptr<uint8_t, decltype(&std::free)> text{
      utf8proc_NFC(reinterpret_cast<const uint8_t*>(name.c_str())), std::free};
  return text ? reinterpret_cast<const char*>(text.get()) : name;
}

// A file that was sent must outlast its sender, so it is taken though some nodes are silent. But only an id
// is then sure to mean that one.
Result<> with_file(NodePaths paths, const std::string& which,
                   const std::function<Result<>(const Json&)>& take) {
  std::map<std::string, Json> fitting;  // by id
  const Result<> complete = read_chat(paths, false, [&](const Json& message) {
    const std::string file = message.value("file", "");
    if (!file.empty() &&
        (composed(message["text"]) == composed(which) || (which.size() >= 4 && file.starts_with(which))))
      fitting.try_emplace(file, message);
  });
  if (fitting.contains(which)) return take(fitting[which]);
  const std::string only = fitting.size() == 1 ? fitting.begin()->first : "";
  if (which.size() >= kListedOfAnId && only.starts_with(which)) return take(fitting[only]);
  if (!complete && only.empty()) return fail("no file is saved: {}", complete.error().message);
  if (!complete && !is_whole_but_for_silent(complete.error())) {
    return fail("another file may have that name, so get this one by its id, {:.{}}: {}", only, kListedOfAnId,
                complete.error().message);
  }
  if (fitting.size() == 1) {
    return take(fitting.begin()->second).and_then([&] {
      return complete.map_error([&](const Error& error) {
        return Error{fmt::format("{}. The file {:.{}} is saved, but another may have that name",
                                 error.message, only, kListedOfAnId)};
      });
    });
  }
  if (fitting.empty()) return fail("the chat has no such file; `tidemesh file list` shows those that it has");
  return fail("{} files fit that; name one by its id, which `tidemesh file list` shows", fitting.size());
}

Result<> write_new_file(const Path& path, ByteView bytes) {
  const Path draft =
      path.parent_path() / fmt::format("tidemesh-{}.part", api_now().time_since_epoch().count());
  std::ofstream out{draft, std::ios::binary};
  out.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  out.close();
  std::error_code error{errno, std::generic_category()};
  const bool may_rename = out && !std::filesystem::exists(std::filesystem::symlink_status(path, error));
  if (may_rename) std::filesystem::rename(draft, path, error);
  if (may_rename && !error) return {};
  const std::string why = out && !may_rename ? "it is there already" : error.message();
  std::filesystem::remove(draft, error);
  return fail("{} cannot be written ({}); name another place with --to", path.string(), why);
}

Result<> save_file(NodePaths paths, const Json& message, Path to) {
  std::error_code ignored;
  if (to.empty() || std::filesystem::is_directory(to, ignored))
    to /= safe_file_name(message["text"].get<std::string>());
  if (std::filesystem::exists(std::filesystem::symlink_status(to, ignored)))
    return fail("{} is there already; give another name with --to", to.string());
  const FileId file = FileId::parse(message["file"].get<std::string>()).value_or(FileId{});
  return Client::connect(paths.socket)
      .and_then([&](Client client) { return get_file(client, file); })
      .and_then([&](const Bytes& bytes) { return write_new_file(to, bytes); })
      .map([&] { fmt::print("{}\n", to.string()); });
}

}  // namespace

std::string safe_file_name(std::string_view name) {
  std::string safe = printable(name);
  std::ranges::replace_if(
      safe, [](char each) { return contains(std::string_view{R"(/\:*?"<>|)"}, each); }, '_');
  if (safe.empty()) return "_";
  if (contains(std::string_view{".- ~"}, safe.front())) safe.front() = '_';
  if (contains(std::string_view{". "}, safe.back())) safe.back() = '_';
  const std::string stem = CLI::detail::to_lower(safe.substr(0, safe.find_first_of(". ")));
  const bool is_port = stem.size() == 4 && (stem.starts_with("com") || stem.starts_with("lpt")) &&
                       contains(std::string_view{"0123456789"}, stem.back());
  const bool is_device =
      is_port || contains(std::array{"con", "prn", "aux", "nul", "conin$", "conout$"}, stem);
  return is_device ? "_" + safe : safe;
}

void add_file_commands(const AddCommand& add, NodePaths paths) {
  const auto list = [paths] {
    return read_chat(paths, false, [](const Json& message) {
      if (message.contains("file")) fmt::print("{}", describe_message(message));
    });
  };
  CLI::App& file = add(nullptr, "file", "Send a file to the chat, or get one from it", list);
  add(&file, "list", "Print the messages that bring files", list);

  const auto subject = std::make_shared<std::string>();
  const auto name = std::make_shared<std::string>();
  const auto room = std::make_shared<std::optional<RoomNumber>>();
  CLI::App& send = add(&file, "send", "Send a file of up to 25 MB, and wait until others have it",
                       [=] { return send_file(paths.socket, *subject, *name, *room); });
  add_room_option(send, *room);
  send.add_option("path", *subject, "Such as report.pdf")->required();
  send.add_option("--name", *name, "What the chat calls it (default: its own name)");

  CLI::App& get = add(&file, "get", "Fetch a file and save it. Nothing is overwritten", [=] {
    return with_file(paths, *subject, [&](const Json& found) { return save_file(paths, found, *name); });
  });
  get.add_option("which", *subject, "Its name, or its id or the start of that")->required();
  get.add_option("--to", *name, "A folder, or a new file (default: this folder)")->type_name("PATH");
}

}  // namespace tidemesh
