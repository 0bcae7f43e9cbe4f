#include "daemon/store/store.h"

#include <fmt/format.h>

#include <array>
#include <vector>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStore = "store";
constexpr const char* kHalfMoved = "store.moving";

// With whatever follows a dot, as in `identity.damaged`. All else is the user's, or belongs to a running
// node.
bool is_stored(const std::string& name) {
  constexpr std::array kNames{"identity", "meeting", "name", "cap", "cap-debt", "lines", "nat", "page-token"};
  constexpr size_t kStemBytes = std::string_view{"meeting-0123456789ab"}.size();
  const std::string stem = name.substr(0, name.find('.'));
  return contains(kNames, stem) || (stem.starts_with("meeting-") && stem.size() == kStemBytes);
}

std::vector<std::string> files_to_move(const fs::path& state) {
  std::vector<std::string> names;
  std::error_code ignored;
  for (const fs::directory_entry& file : fs::directory_iterator{state, ignored}) {
    if (const std::string name = file.path().filename().string(); is_stored(name)) names.push_back(name);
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

}  // namespace

Result<> move_into_store(const fs::path& state, Folder& top) {
  if (is_there(state / kStore)) return {};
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
    top.rename(name, to);
    if (is_there(state / name)) return fail("{} cannot be moved", name);
    moved.sync(name);
  }
  top.rename(kHalfMoved, kStore);
  top.sync(kStore);
  return is_there(state / kStore) ? Result<>{} : fail("{} cannot be renamed", kHalfMoved);
}

fs::path store_of(const fs::path& state) {
  if (Folder top = Folder::look_at(state); is_there(state / kHalfMoved) && top.try_lock())
    std::ignore = move_into_store(state, top);
  if (is_there(state / kStore)) return state / kStore;
  if (is_there(state / kHalfMoved) && !fs::is_empty(state / kHalfMoved)) return state / kHalfMoved;
  return files_to_move(state).empty() ? state / kStore : state;
}

}  // namespace tidemesh
