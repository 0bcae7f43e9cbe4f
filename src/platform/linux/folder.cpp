#include "platform/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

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

}  // namespace

// Holds the lock. It is closed if the disk had no room even for the folder.
struct Folder::Handle : Fd {};

Folder Folder::look_at(const std::filesystem::path& path) {
  return Folder{std::make_shared<Handle>(Fd{open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)})};
}

Result<Folder> Folder::make(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error.value() == ENOSPC || error.value() == EDQUOT) return Folder{std::make_shared<Handle>(Fd{})};
  if (error) return fail("{}", error.message());

  Folder folder = look_at(path);
  const Fd& fd = *folder.handle_;
  struct stat about;
  if (!fd || fstat(fd.get(), &about) != 0 || access(path.c_str(), W_OK | X_OK) != 0)
    return fail("{}", errno_text());
  // Root could, but must not, make a folder such as /tmp private.
  if (about.st_uid != geteuid() || (about.st_mode & S_ISVTX)) return fail("other users own it or share it");
  if (fchmod(fd.get(), 0700) != 0) return fail("{}", errno_text());
  return folder;
}

bool Folder::try_lock() { return flock(handle_->get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK; }

std::optional<std::string> Folder::read(const std::string& name, size_t most) const {
  const Fd file{openat(handle_->get(), name.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  if (!*handle_ || (!file && errno == ENOENT)) return std::nullopt;
  std::string text(most, '\0');
  text.resize(static_cast<size_t>(std::max<ssize_t>(::read(file.get(), text.data(), text.size()), 0)));
  return text;
}

bool Folder::replace(const std::string& name, std::string_view contents, const std::string& keep_as) {
  const int folder = handle_->get();
  const std::string draft = name + ".new";
  unlinkat(folder, draft.c_str(), 0);  // left by a kill in mid-write
  const Fd file{openat(folder, draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
  const bool drafted = file && write_all(file, contents) && fsync(file.get()) == 0;
  if (drafted && !keep_as.empty()) {
    unlinkat(folder, keep_as.c_str(), 0);
    std::ignore = linkat(folder, name.c_str(), folder, keep_as.c_str(), 0);
  }
  return note(drafted && renameat(folder, draft.c_str(), folder, name.c_str()) == 0 && fsync(folder) == 0);
}

std::optional<size_t> Folder::append(const std::string& name, std::string_view contents) {
  const int folder = handle_->get();
  const Fd file{openat(folder, name.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK | O_CLOEXEC, 0600)};
  const off_t before = lseek(file.get(), 0, SEEK_END);
  const bool saved = file && (contents.empty() || (write_all(file, contents) && fdatasync(file.get()) == 0 &&
                                                   (before > 0 || fsync(folder) == 0)));
  if (note(saved)) return static_cast<size_t>(before) + contents.size();
  if (before >= 0) std::ignore = ftruncate(file.get(), before);
  return std::nullopt;
}

void Folder::rename(const std::string& name, const std::string& to) {
  renameat(handle_->get(), name.c_str(), handle_->get(), to.c_str());
}

bool Folder::note(bool saved) {
  if (!*handle_) errno = ENOSPC;
  if (!saved) why_not_ = errno_text();
  return saved;
}

}  // namespace tidemesh
