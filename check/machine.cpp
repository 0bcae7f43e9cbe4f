// Preloaded into a node, this gives it a disk that can lose power or fill up, and a wall clock that is wrong.
//   MACHINE_FOLDER   the state folder. FOLDER.disk/ holds what a power cut would leave of it:
//                    `top` and `names`, as of its own and its store's last sync, and `data-INODE`, as of each
//                    file's. Another folder within it has `names-FOLDER`.
//                    While FOLDER.full exists, writes to it fail.
//   MACHINE_SYNC_MS  how long a sync takes. Nothing of it is safe before it ends.
//   MACHINE_AHEAD_US what is added to the wall clock
#include <dlfcn.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <sstream>
#include <string>

#define REAL(name)                                                                        \
  [] {                                                                                    \
    static auto* const real = reinterpret_cast<decltype(&name)>(dlsym(RTLD_NEXT, #name)); \
    return real;                                                                          \
  }()

namespace {
namespace fs = std::filesystem;

long number(const char* name) { return getenv(name) ? atol(getenv(name)) : 0; }
std::string folder() { return getenv("MACHINE_FOLDER") ? getenv("MACHINE_FOLDER") : "/nowhere"; }
std::string path_of(int fd) { return "/proc/self/fd/" + std::to_string(fd); }

bool is_in_folder(int fd) {
  std::error_code error;
  return (fs::read_symlink(path_of(fd), error).string() + "/").starts_with(folder() + "/");
}

// A link of our own keeps the number from being given to another file.
std::string pinned_inode(const std::string& path) {
  struct stat status;
  if (stat(path.c_str(), &status) || !S_ISREG(status.st_mode)) return "";
  const std::string inode = std::to_string(status.st_ino);
  std::error_code error;
  fs::create_hard_link(fs::canonical(path, error), folder() + ".disk/pin-" + inode, error);
  return inode;
}

int sync_slowly(int fd) {
  static std::mutex one_at_a_time;
  const std::lock_guard lock{one_at_a_time};
  std::ostringstream safe;
  std::string name = "names";
  if (fs::equivalent(path_of(fd), folder())) {
    name = "top";
    if (fs::exists(folder() + "/store")) safe << "store";
  } else if (fs::is_directory(path_of(fd))) {
    if (const fs::path own = fs::read_symlink(path_of(fd)).filename(); own != "store")
      name += "-" + own.string();
    for (const auto& entry : fs::directory_iterator{path_of(fd)}) {
      const std::string inode = entry.is_directory() ? "folder" : pinned_inode(entry.path());
      if (!inode.empty()) safe << inode << ' ' << entry.path().filename().string() << '\n';
    }
  } else {
    name = "data-" + pinned_inode(path_of(fd));
    safe << std::ifstream{path_of(fd)}.rdbuf();
  }
  usleep(1000 * number("MACHINE_SYNC_MS"));
  std::ofstream{folder() + ".disk/draft"} << safe.str();
  fs::rename(folder() + ".disk/draft", folder() + ".disk/" + name);
  return 0;
}

template <class Part>
void shift(time_t& seconds, Part& part, long parts_in_a_microsecond) {
  static const long ahead = number("MACHINE_AHEAD_US");
  const long second = 1'000'000 * parts_in_a_microsecond;
  const long shifted = seconds * second + part + ahead * parts_in_a_microsecond;
  seconds = shifted / second;
  part = shifted % second;
}

// The kernel stamps datagrams by the wall clock too.
void shift_stamps(msghdr& message) {
  for (cmsghdr* c = CMSG_FIRSTHDR(&message); c; c = CMSG_NXTHDR(&message, c)) {
    if (c->cmsg_level != SOL_SOCKET) continue;
    auto* fine = reinterpret_cast<timespec*>(CMSG_DATA(c));
    auto* coarse = reinterpret_cast<timeval*>(CMSG_DATA(c));
    if (c->cmsg_type == SO_TIMESTAMPNS || c->cmsg_type == SO_TIMESTAMPING)
      shift(fine->tv_sec, fine->tv_nsec, 1000);
    if (c->cmsg_type == SO_TIMESTAMP) shift(coarse->tv_sec, coarse->tv_usec, 1);
  }
}
}  // namespace

extern "C" {
int fsync(int fd) { return is_in_folder(fd) ? sync_slowly(fd) : REAL(fsync)(fd); }
int fdatasync(int fd) { return is_in_folder(fd) ? sync_slowly(fd) : REAL(fdatasync)(fd); }

// A full disk still takes a few bytes of a long write, which tears it.
ssize_t write(int fd, const void* data, size_t size) {
  if (access((folder() + ".full").c_str(), F_OK) || !is_in_folder(fd)) return REAL(write)(fd, data, size);
  if (size > 64) return REAL(write)(fd, data, size - 32);
  errno = ENOSPC;
  return -1;
}

int clock_gettime(clockid_t clock, timespec* now) noexcept {
  const int result = REAL(clock_gettime)(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) shift(now->tv_sec, now->tv_nsec, 1000);
  return result;
}

ssize_t recvmsg(int fd, msghdr* message, int flags) {
  const ssize_t size = REAL(recvmsg)(fd, message, flags);
  if (size >= 0) shift_stamps(*message);
  return size;
}

int recvmmsg(int fd, mmsghdr* messages, unsigned room, int flags, timespec* timeout) {
  const int count = REAL(recvmmsg)(fd, messages, room, flags, timeout);
  for (int i = 0; i < count; ++i) shift_stamps(messages[i].msg_hdr);
  return count;
}
}
