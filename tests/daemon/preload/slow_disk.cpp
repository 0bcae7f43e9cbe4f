#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>

// For LD_PRELOAD. No sync ends while the file that STUCK_WHILE names exists, and each takes SYNC_MS more.
// The second block of the file that BAD_SECTOR_IN names cannot be read.
namespace {

int sync_slowly(long call, int file) {
  if (const char* ms = std::getenv("SYNC_MS")) usleep(static_cast<useconds_t>(std::atoi(ms)) * 1000);
  for (const char* mark = std::getenv("STUCK_WHILE"); mark && access(mark, F_OK) == 0;) usleep(10'000);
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

extern "C" int fsync(int file) { return sync_slowly(SYS_fsync, file); }
extern "C" int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }
