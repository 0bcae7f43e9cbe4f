#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"

namespace tidemesh {

// A folder of small files that only this user can read. A write has reached the disk when it returns, and
// after one that failed, why_not() says why.
class Folder {
 public:
  // Makes it if need be, and makes it private. A failure is a few words that say why. If the disk has no room
  // even for the folder, it gives one that holds nothing, and that each write tries again to make and lock.
  static Result<Folder> make(const std::filesystem::path& path);
  // As it is, if it is there.
  static Folder look_at(const std::filesystem::path& path);

  // Until this is destroyed or the process dies. False if another holds it. Where the file system has no
  // locks, we do without.
  bool try_lock();

  // Nothing if there is no such file.
  Result<std::optional<std::string>> read(const std::string& name, size_t most) const;
  // Whole or not at all, whenever the process or the power dies. With `keep_as`, the file that it replaces
  // stays under that name.
  bool replace(const std::string& name, std::string_view contents, const std::string& keep_as);
  // Gives the file's new size. A failure leaves the old one: half a write would hold the space that the next
  // try needs.
  std::optional<size_t> append(const std::string& name, std::string_view contents);
  // For a file that a process may have died in writing: what can be read of it is then on the disk too.
  void sync(const std::string& name) const;
  // For a file that is never changed: a number that a copy of it would not have. Zero if it is unknown.
  uint64_t mark_of(const std::string& name) const;
  // The same, but a change of its owner, mode or links leaves this one as it is. So does an overwriting that
  // keeps the time of writing.
  uint64_t birthmark_of(const std::string& name) const;
  // For a file that is only appended to: another has been put in its place, with the time of writing kept.
  bool was_put_back(const std::string& name) const;
  bool rename(const std::string& name, const std::string& to);
  void remove(const std::string& name);
  const std::string& why_not() const { return why_not_; }

 private:
  struct Handle;  // each system's own
  explicit Folder(std::shared_ptr<Handle> handle) : handle_(std::move(handle)) {}
  bool make_if_missing();
  bool note(bool saved);

  std::shared_ptr<Handle> handle_;
  std::string why_not_;
};

}  // namespace tidemesh
