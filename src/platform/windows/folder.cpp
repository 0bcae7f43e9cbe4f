#include "platform/folder.h"

#include "platform/descriptor.h"
#include "platform/windows/win32.h"

#include <aclapi.h>
#include <sddl.h>

#include <thread>

#include "base/check.h"
#include "base/time.h"

namespace tidemesh {
namespace {

OwnedHandle open_file(const std::filesystem::path& path, DWORD access, DWORD creation,
                      DWORD sharing = FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE) {
  return own(CreateFileW(path.c_str(), access, sharing, only_this_user(), creation, 0, nullptr));
}

bool write_to_disk(const OwnedHandle& file, std::string_view text) {
  DWORD written = 0;
  return WriteFile(file.get(), text.data(), text.size(), &written, nullptr) && written == text.size() &&
         FlushFileBuffers(file.get());
}

// A file cannot be replaced while it is open, and virus scanners open every new one for a moment.
bool move_file(const std::filesystem::path& from, const std::filesystem::path& to) {
  for (int tries = 1;; ++tries) {
    if (MoveFileExW(from.c_str(), to.c_str(), MOVEFILE_REPLACE_EXISTING | MOVEFILE_WRITE_THROUGH))
      return true;
    const bool busy = GetLastError() == ERROR_ACCESS_DENIED || GetLastError() == ERROR_SHARING_VIOLATION;
    if (!busy || tries == 50) return false;
    std::this_thread::sleep_for(10ms);
  }
}

// A scanner or a backup is waited for.
OwnedHandle open_to_read(const std::filesystem::path& path) {
  for (int tries = 1;; ++tries) {
    OwnedHandle file = open_file(path, GENERIC_READ, OPEN_EXISTING);
    if (file || GetLastError() != ERROR_SHARING_VIOLATION || tries == 500) return file;
    std::this_thread::sleep_for(10ms);
  }
}

// It is `lock`, or a file inside that where version 0.2.0 has made it a folder.
std::filesystem::path lock_in(const std::filesystem::path& folder) {
  std::error_code ignored;
  return std::filesystem::is_directory(folder / "lock", ignored) ? folder / "lock" / "lock" : folder / "lock";
}

// Gives a file a second name. True also if there is no such file.
bool keep(const std::filesystem::path& path, const std::filesystem::path& kept) {
  if (GetFileAttributesW(path.c_str()) == INVALID_FILE_ATTRIBUTES)
    return GetLastError() == ERROR_FILE_NOT_FOUND;
  DeleteFileW(kept.c_str());
  if (CreateHardLinkW(kept.c_str(), path.c_str(), nullptr)) return true;
  // A memory stick's file system has no links.
  if (!CopyFileW(path.c_str(), kept.c_str(), true)) return false;
  const OwnedHandle copy = open_file(kept, GENERIC_WRITE, OPEN_EXISTING);
  return copy && FlushFileBuffers(copy.get());
}

PSECURITY_DESCRIPTOR describe_only_this_user() {
  alignas(TOKEN_USER) std::array<char, sizeof(TOKEN_USER) + SECURITY_MAX_SID_SIZE> user;
  HANDLE token = nullptr;
  DWORD size;
  char* id = nullptr;
  TM_CHECK(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &token) &&
           GetTokenInformation(own(token).get(), TokenUser, user.data(), user.size(), &size) &&
           ConvertSidToStringSidA(reinterpret_cast<TOKEN_USER*>(user.data())->User.Sid, &id));
  const std::string text = fmt::format("D:P(A;OICI;FA;;;{})(A;OICI;FA;;;SY)", id);
  LocalFree(id);
  PSECURITY_DESCRIPTOR descriptor = nullptr;
  TM_CHECK(ConvertStringSecurityDescriptorToSecurityDescriptorA(text.c_str(), SDDL_REVISION_1, &descriptor,
                                                                nullptr));
  return descriptor;
}

}  // namespace

SECURITY_ATTRIBUTES* only_this_user() {
  static SECURITY_ATTRIBUTES attributes{sizeof attributes, describe_only_this_user(), false};
  return &attributes;
}

struct Folder::Handle {
  std::filesystem::path path;
  OwnedHandle lock;
  bool unmade = false;  // the disk had no room for it, or for its lock
};

Folder Folder::look_at(const std::filesystem::path& path) { return Folder{std::make_shared<Handle>(path)}; }

// A folder that is there already is left as it is, since each file is made private too.
Result<Folder> Folder::make(const std::filesystem::path& path) {
  std::error_code ignored;
  std::filesystem::create_directories(path.parent_path(), ignored);
  const bool no_room = !CreateDirectoryW(path.c_str(), only_this_user()) && GetLastError() == ERROR_DISK_FULL;
  const bool made = static_cast<bool>(open_file(lock_in(path), 0, OPEN_ALWAYS));
  if (!made && !no_room && GetLastError() != ERROR_DISK_FULL) return fail("{}", errno_text());
  Folder folder = look_at(path);
  folder.handle_->unmade = !made;
  return folder;
}

bool Folder::make_if_missing() {
  if (!handle_->unmade) return true;
  Result<Folder> made = make(handle_->path);
  if (!made) {
    why_not_ = made.error().message;
  } else if (made->handle_->unmade) {
    why_not_ = "the disk is full";
  } else if (!made->try_lock()) {
    why_not_ = "another node is using it";
  } else {
    handle_ = made->handle_;
  }
  return !handle_->unmade;
}

bool Folder::try_lock() {
  handle_->lock = open_file(lock_in(handle_->path), GENERIC_WRITE, OPEN_ALWAYS, FILE_SHARE_READ);
  return handle_->lock || GetLastError() != ERROR_SHARING_VIOLATION;
}

Result<std::optional<std::string>> Folder::read(const std::string& name, size_t most) const {
  const OwnedHandle file = open_to_read(handle_->path / name);
  if (!file && (GetLastError() == ERROR_FILE_NOT_FOUND || GetLastError() == ERROR_PATH_NOT_FOUND))
    return std::nullopt;
  std::string text(most, '\0');
  DWORD size = 0;
  if (!file || !ReadFile(file.get(), text.data(), text.size(), &size, nullptr))
    return fail("{}", errno_text());
  text.resize(size);
  return text;
}

bool Folder::replace(const std::string& name, std::string_view contents, const std::string& keep_as) {
  if (!make_if_missing()) return false;
  const std::filesystem::path path = handle_->path / name, draft = handle_->path / (name + ".new");
  DeleteFileW(draft.c_str());  // left by a kill in mid-write
  if (const OwnedHandle file = open_file(draft, GENERIC_WRITE, CREATE_NEW);
      !note(file && write_to_disk(file, contents))) {
    DeleteFileW(draft.c_str());  // it would hold space that other files need
    return false;
  }
  if (note((keep_as.empty() || keep(path, handle_->path / keep_as)) && move_file(draft, path))) return true;
  DeleteFileW(draft.c_str());
  return false;
}

std::optional<size_t> Folder::append(const std::string& name, std::string_view contents) {
  if (!make_if_missing()) return std::nullopt;
  const OwnedHandle file = open_file(handle_->path / name, GENERIC_WRITE, OPEN_ALWAYS);
  LARGE_INTEGER before;
  if (!note(file && SetFilePointerEx(file.get(), {}, &before, FILE_END))) return std::nullopt;
  if (note(contents.empty() || write_to_disk(file, contents))) return before.QuadPart + contents.size();
  if (SetFilePointerEx(file.get(), before, nullptr, FILE_BEGIN)) SetEndOfFile(file.get());
  return std::nullopt;
}

void Folder::sync(const std::string& name) const {
  if (const OwnedHandle file = open_file(handle_->path / name, GENERIC_WRITE, OPEN_EXISTING))
    FlushFileBuffers(file.get());
}

// A copy keeps the times of writing and of change, and is created anew.
uint64_t Folder::mark_of(const std::string& name) const {
  WIN32_FILE_ATTRIBUTE_DATA about{};
  if (!GetFileAttributesExW((handle_->path / name).c_str(), GetFileExInfoStandard, &about)) return 0;
  return uint64_t{about.ftCreationTime.dwHighDateTime} << 32 | about.ftCreationTime.dwLowDateTime;
}

uint64_t Folder::birthmark_of(const std::string& name) const { return mark_of(name); }

// A program that restores a file here sets all of its times.
bool Folder::was_put_back(const std::string& /*name*/) const { return false; }

bool Folder::rename(const std::string& name, const std::string& to) {
  return note(move_file(handle_->path / name, handle_->path / to));
}

void Folder::remove(const std::string& name) { DeleteFileW((handle_->path / name).c_str()); }

bool Folder::note(bool saved) {
  if (!saved) why_not_ = errno_text();
  return saved;
}

}  // namespace tidemesh
