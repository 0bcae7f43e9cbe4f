#include "platform/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <chrono>
#include <cstring>
#include <vector>

#include "platform/descriptor.h"

namespace tidemesh {
namespace {

bool write_all(const Fd& file, std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = ::write(file.get(), text.data(), text.size());
    if (count < 0) return false;
    text.remove_prefix(static_cast<size_t>(count));
  }
  return true;
}

bool copy(int folder, const std::string& from, const std::string& to) {
  const Fd source{openat(folder, from.c_str(), O_RDONLY | O_CLOEXEC)};
  const Fd target{openat(folder, to.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
  std::string part(1 << 20, '\0');
  for (ssize_t count; source && target && (count = ::read(source.get(), part.data(), part.size())) >= 0;) {
    if (count == 0) return fsync(target.get()) == 0;
    if (!write_all(target, {part.data(), static_cast<size_t>(count)})) break;
  }
  return false;
}

// Some file systems, such as a virtual machine's shared folders, have no way to sync one.
bool sync_folder(int folder) { return fsync(folder) == 0 || errno == EINVAL; }

// A new folder lasts through a power cut only once the one that names it is on the disk.
std::error_code make_folders(const std::filesystem::path& path) {
  std::error_code error;
  std::vector<std::filesystem::path> parents;
  for (auto each = std::filesystem::absolute(path, error);
       each.has_relative_path() && !std::filesystem::exists(each, error);)
    parents.push_back(each = each.parent_path());
  std::filesystem::create_directories(path, error);
  for (const std::filesystem::path& parent : parents)
    sync_folder(Fd{open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)}.get());
  return error;
}

std::chrono::nanoseconds since_1970(const timespec& time) {
  return std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
}

}  // namespace

// Holds the lock. It is closed while the disk has no room even for the folder.
struct Folder::Handle : Fd {
  std::filesystem::path path;
  bool is_unmade = false;
  bool names_unsynced =
      true;  // a file has been made, perhaps by an earlier process, whose name may yet be lost
};

Folder Folder::look_at(const std::filesystem::path& path) {
  return Folder{std::make_shared<Handle>(Fd{open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)}, path)};
}

Result<Folder> Folder::make(const std::filesystem::path& path) {
  const std::error_code error = make_folders(path);
  if (error.value() == ENOSPC || error.value() == EDQUOT)
    return Folder{std::make_shared<Handle>(Fd{}, path, true)};
  if (error) return fail("{}", error.message());

  Folder folder = look_at(path);
  const Fd& fd = *folder.handle_;
  struct stat about;
  if (!fd || fstat(fd.get(), &about) != 0 || access(path.c_str(), W_OK | X_OK) != 0)
    return fail("{}", errno_text());
  // Root could, but must not, make a folder such as /tmp private.
  const mode_t sticky = about.st_mode & S_ISVTX;
  if (about.st_uid != geteuid() || (sticky && (about.st_mode & (S_IWGRP | S_IWOTH))))
    return fail("other users own it or share it");
  if (fchmod(fd.get(), sticky | 0700) != 0) return fail("{}", errno_text());
  return folder;
}

bool Folder::make_if_missing() {
  if (*handle_) return true;
  Result<Folder> made = make(handle_->is_unmade ? handle_->path : "");
  if (!made) {
    why_not_ = made.error().message;
  } else if (!*made->handle_) {
    why_not_ = std::strerror(ENOSPC);
  } else if (!made->try_lock()) {
    why_not_ = "another node is using it";
  } else {
    handle_ = made->handle_;
  }
  return static_cast<bool>(*handle_);
}

bool Folder::try_lock() { return flock(handle_->get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK; }

Result<std::optional<std::string>> Folder::read(const std::string& name, size_t most) const {
  // A folder that could not be opened may still be there.
  const std::filesystem::path where = *handle_ ? std::filesystem::path{name} : handle_->path / name;
  const Fd file{
      openat(*handle_ ? handle_->get() : AT_FDCWD, where.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  if (!file && (errno == ENOENT || errno == ENOTDIR)) return std::nullopt;
  std::string text(most, '\0');
  const ssize_t count = file ? ::read(file.get(), text.data(), text.size()) : -1;
  if (count < 0 && errno != EISDIR) return fail("{}", errno_text());
  text.resize(static_cast<size_t>(std::max<ssize_t>(count, 0)));
  return text;
}

bool Folder::replace(const std::string& name, std::string_view contents, const std::string& keep_as) {
  if (!make_if_missing()) return false;
  const int folder = handle_->get();
  const std::string draft = name + ".new";
  unlinkat(folder, draft.c_str(), 0);  // left by a kill in mid-write
  const Fd file{openat(folder, draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
  bool drafted = file && write_all(file, contents) && fsync(file.get()) == 0;
  if (drafted && !keep_as.empty()) {
    unlinkat(folder, keep_as.c_str(), 0);
    // A memory stick's file system has no links.
    drafted = linkat(folder, name.c_str(), folder, keep_as.c_str(), 0) == 0 || errno == ENOENT ||
              copy(folder, name, keep_as);
  }
  if (note(drafted && renameat(folder, draft.c_str(), folder, name.c_str()) == 0 && sync_folder(folder)))
    return true;
  handle_->names_unsynced = true;
  unlinkat(folder, draft.c_str(), 0);  // it would hold space that other files need
  return false;
}

std::optional<size_t> Folder::append(const std::string& name, std::string_view contents) {
  if (!make_if_missing()) return std::nullopt;
  const int folder = handle_->get();
  const Fd file{openat(folder, name.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK | O_CLOEXEC, 0600)};
  const off_t before = file ? lseek(file.get(), 0, SEEK_END) : -1;
  handle_->names_unsynced |= before == 0;
  const bool saved = file &&
                     (contents.empty() || (write_all(file, contents) && fdatasync(file.get()) == 0)) &&
                     (!handle_->names_unsynced || sync_folder(folder));
  if (note(saved)) {
    handle_->names_unsynced = false;
    return static_cast<size_t>(before) + contents.size();
  }
  if (before >= 0) std::ignore = ftruncate(file.get(), before);
  return std::nullopt;
}

void Folder::sync(const std::string& name) const {
  if (const Fd file{openat(handle_->get(), name.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)}) {
    fdatasync(file.get());
    sync_folder(handle_->get());
  }
}

// No program can set the time of a change of status.
uint64_t Folder::mark_of(const std::string& name) const {
  struct stat about {};
  if (fstatat(handle_->get(), name.c_str(), &about, 0) != 0) return 0;
  return static_cast<uint64_t>(since_1970(about.st_ctim).count());
}

uint64_t Folder::birthmark_of(const std::string& name) const {
  constexpr unsigned kTimes = STATX_BTIME | STATX_MTIME;
  struct statx about {};
  if (statx(handle_->get(), name.c_str(), 0, kTimes, &about) != 0 || (about.stx_mask & kTimes) != kTimes)
    return mark_of(name);
  const auto count = [](statx_timestamp time) { return since_1970({time.tv_sec, time.tv_nsec}).count(); };
  return static_cast<uint64_t>(count(about.stx_btime)) + static_cast<uint64_t>(count(about.stx_mtime));
}

// A write sets both times, though a file server may set them one after the other.
bool Folder::was_put_back(const std::string& name) const {
  constexpr std::chrono::milliseconds kSlack{250};
  struct stat about {};
  return fstatat(handle_->get(), name.c_str(), &about, 0) == 0 &&
         since_1970(about.st_ctim) > since_1970(about.st_mtim) + kSlack;
}

bool Folder::rename(const std::string& name, const std::string& to) {
  return note(renameat(handle_->get(), name.c_str(), handle_->get(), to.c_str()) == 0);
}

void Folder::remove(const std::string& name) { unlinkat(handle_->get(), name.c_str(), 0); }

bool Folder::note(bool saved) {
  if (!saved) why_not_ = errno_text();
  return saved;
}

}  // namespace tidemesh
