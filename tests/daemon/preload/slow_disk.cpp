#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <string_view>

// For LD_PRELOAD. No sync ends while the file that STUCK_WHILE names exists, and each takes SYNC_MS more.
// The second block of the file that BAD_SECTOR_IN names cannot be read.
// With STUCK_WRITE_OF, it is instead a write which begins with that text that does not end.
namespace {

void wait_while_stuck() {
  for (const char* mark = std::getenv("STUCK_WHILE"); mark && access(mark, F_OK) == 0;) usleep(10'000);
}

int sync_slowly(long call, int file) {
  if (const char* ms = std::getenv("SYNC_MS")) usleep(static_cast<useconds_t>(std::atoi(ms)) * 1000);
  if (!std::getenv("STUCK_WRITE_OF")) wait_while_stuck();
  return static_cast<int>(syscall(call, file));
}

bool has_bad_sector(int file) {
  const char* path = std::getenv("BAD_SECTOR_IN");
  struct stat named, open;
  return path && stat(path, &named) == 0 && fstat(file, &open) == 0 && named.st_dev == open.st_dev &&
         named.st_ino == open.st_ino;
}

}  // namespace

extern "C" ssize_t read(int file, void* to, size_t count) {
  constexpr off_t kBlock = 4096;
  const off_t at = has_bad_sector(file) ? lseek(file, 0, SEEK_CUR) : 2 * kBlock;
  if (at < kBlock) count = std::min(count, static_cast<size_t>(kBlock - at));
  if (at / kBlock != 1) return syscall(SYS_read, file, to, count);
  errno = EIO;
  return -1;
}

extern "C" ssize_t write(int file, const void* from, size_t count) {
  const char* text = std::getenv("STUCK_WRITE_OF");
  if (text && std::string_view{static_cast<const char*>(from), count}.starts_with(text)) wait_while_stuck();
  return syscall(SYS_write, file, from, count);
}

extern "C" int fsync(int file) { return sync_slowly(SYS_fsync, file); }
extern "C" int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }
