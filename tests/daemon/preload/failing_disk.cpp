#include <dlfcn.h>
#include <linux/fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string>

// For LD_PRELOAD. It counts the operations on the files in the folder FAIL_IN, from 1. FAIL_AS says what
// happens at number FAIL_AT, which is then named on standard error:
//   error  that one fails
//   kill   the process dies. Reading is not counted, since it leaves the folder as it was.
//   full   it fails, and so does all that needs room after it. Nothing else is counted.
// Each write in that folder begins WRITE_MS late.
namespace {

std::string setting(const char* name) {
  const char* value = std::getenv(name);
  return value ? value : "";
}

std::string path_of(int file) {
  std::string path(4096, '\0');
  const ssize_t size = readlink(("/proc/self/fd/" + std::to_string(file)).c_str(), path.data(), path.size());
  path.resize(size < 0 ? 0 : static_cast<size_t>(size));
  return path;
}

std::string path_of(int folder, const char* name) {
  return *name == '/' ? name : path_of(folder) + "/" + name;
}

bool is_watched(const std::string& path) {
  return !setting("FAIL_IN").empty() && path.starts_with(setting("FAIL_IN"));
}

bool fails(const std::string& operation, const std::string& path, bool needs_room) {
  static std::atomic<int> count = 0;
  const std::string fault = setting("FAIL_AS");
  if (fault.empty() || !is_watched(path) || (fault == "full" && !needs_room)) return false;
  if (fault == "kill" && !needs_room && operation != "sync") return false;
  const int number = ++count;
  const int chosen = std::stoi(setting("FAIL_AT"));
  if (number < chosen || (number > chosen && fault != "full")) return false;
  const std::string note = "FAULT: " + operation + " " + path + "\n";
  if (number == chosen) syscall(SYS_write, STDERR_FILENO, note.data(), note.size());
  if (fault == "kill") kill(getpid(), SIGKILL);
  errno = fault == "full" ? ENOSPC : EIO;
  return true;
}

int call(long number, auto... arguments) { return static_cast<int>(syscall(number, arguments...)); }

}  // namespace

extern "C" ssize_t read(int file, void* to, size_t count) {
  return fails("read", path_of(file), false) ? -1 : syscall(SYS_read, file, to, count);
}

extern "C" ssize_t write(int file, const void* from, size_t count) {
  const std::string path = path_of(file);
  if (is_watched(path) && !setting("WRITE_MS").empty())
    usleep(static_cast<useconds_t>(std::stoi(setting("WRITE_MS"))) * 1000);
  return fails("write", path, true) ? -1 : syscall(SYS_write, file, from, count);
}

extern "C" int fsync(int file) { return fails("sync", path_of(file), false) ? -1 : call(SYS_fsync, file); }
extern "C" int fdatasync(int file) { return fsync(file); }

extern "C" int renameat(int folder, const char* name, int to_folder, const char* to) noexcept {
  return fails("rename", path_of(folder, name), true) ? -1 : call(SYS_renameat, folder, name, to_folder, to);
}

extern "C" int mkdir(const char* path, mode_t mode) {
  return fails("mkdir", path, true) ? -1 : call(SYS_mkdirat, AT_FDCWD, path, mode);
}

extern "C" int openat(int folder, const char* name, int flags, mode_t mode) {
  const bool makes = (flags & O_CREAT) != 0 && faccessat(folder, name, F_OK, 0) != 0;
  return fails("open", path_of(folder, name), makes) ? -1 : call(SYS_openat, folder, name, flags, mode);
}

extern "C" int open(const char* path, int flags, mode_t mode) { return openat(AT_FDCWD, path, flags, mode); }

extern "C" FILE* fopen64(const char* path, const char* mode) {
  static const auto real = reinterpret_cast<decltype(&fopen64)>(dlsym(RTLD_NEXT, "fopen64"));
  return fails("open", path, *mode != 'r') ? nullptr : real(path, mode);
}
