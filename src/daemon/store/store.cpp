#include "daemon/store/store.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <vector>

#include "daemon/store/state_files.h"

namespace tidemesh {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStore = "store";
constexpr const char* kHalfMoved = "store.moving";

// All else is the user's, such as `meeting.mp4`, or belongs to a running node.
bool is_stored(const std::string& name) {
  static const std::regex kStored{
      R"((identity|meeting|name|cap|cap-debt|lines|nat|page-token)(\.(damaged|new|previous|spare))*)"
      R"(|meeting-[0-9a-f]{12}\..*)"};
  return std::regex_match(name, kStored);
}

std::vector<std::string> files_to_move(const fs::path& state) {
  std::vector<std::string> names;
  // check_one_store() tells of a folder that cannot be read.
  for (const fs::path& file : files_in(state).value_or(std::vector<fs::path>{})) {
    if (const std::string name = file.filename().string(); is_stored(name)) names.push_back(name);
  }
  // An old program that is started half-way must not be this member, with some of its orders gone.
  std::ranges::sort(names, {}, [](const std::string& name) {
    return std::pair{!name.starts_with("identity"), name};
  });
  return names;
}

bool is_there(const fs::path& path) {
  std::error_code ignored;
  return fs::exists(fs::symlink_status(path, ignored));
}

// A start that fails leaves an empty one.
bool may_have_files(const fs::path& folder) {
  std::error_code ignored;
  if (!fs::is_directory(folder, ignored)) return is_there(folder);
  const Result<std::vector<fs::path>> files = files_in(folder);
  return !files || !files->empty();
}

bool has_store(const fs::path& state) { return may_have_files(state / kStore); }

}  // namespace

Result<> move_into_store(const fs::path& state, Folder& top) {
  if (has_store(state)) return {};
  const std::vector<std::string> names = files_to_move(state);
  if (names.empty() && !is_there(state / kHalfMoved)) return {};
  if (const Result<Folder> made = Folder::make(state / kHalfMoved); !made)
    return tl::unexpected{made.error()};
  if (!is_there(state / kHalfMoved)) return fail("the disk is full");

  const Folder moved = Folder::look_at(state / kHalfMoved);
  for (const std::string& name : names) {
    const std::string to = fmt::format("{}/{}", kHalfMoved, name);
    // The one at the top is then what an old program has made since.
    if (is_there(state / to)) continue;
    if (!top.rename(name, to)) return fail("{} cannot be moved: {}", name, top.why_not());
    moved.sync(name);
  }
  std::error_code absent;
  fs::remove(state / kStore, absent);
  if (!top.rename(kHalfMoved, kStore)) return fail("{} cannot be renamed: {}", kHalfMoved, top.why_not());
  top.sync(kStore);
  return {};
}

Result<> check_one_store(const fs::path& state) {
  for (const fs::path& folder : {state, state / kStore}) {
    if (const Result<std::vector<fs::path>> files = files_in(folder); !files)
      return tl::unexpected{files.error()};
  }
  if (!has_store(state)) return {};
  const auto is_of_a_meeting = [](const std::string& name) { return name.starts_with("meeting"); };
  if (std::ranges::none_of(files_to_move(state), is_of_a_meeting) &&
      files_to_move(state / kHalfMoved).empty())
    return {};
  return fail(
      "{0} holds two sets of files: this version's in `{1}`, and an older version's beside it. To go on with "
      "the older version's, move {2} out of that folder. To go on with this version's, move all else out. "
      "Keep what you move: it opens in a folder of its own, with --state",
      state.string(), kStore, (state / kStore).string());
}

fs::path store_of(const fs::path& state) {
  if (Folder top = Folder::look_at(state); is_there(state / kHalfMoved) && top.try_lock())
    std::ignore = move_into_store(state, top);
  if (has_store(state)) return state / kStore;
  if (may_have_files(state / kHalfMoved)) return state / kHalfMoved;
  return files_to_move(state).empty() ? state / kStore : state;
}

}  // namespace tidemesh
