#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

// For LD_PRELOAD. No sync ends while the file that STUCK_WHILE names exists, and each takes SYNC_MS more.
namespace {

int sync_slowly(long call, int file) {
  if (const char* ms = std::getenv("SYNC_MS")) usleep(static_cast<useconds_t>(std::atoi(ms)) * 1000);
  for (const char* mark = std::getenv("STUCK_WHILE"); mark && access(mark, F_OK) == 0;) usleep(10'000);
  return static_cast<int>(syscall(call, file));
}

}  // namespace

extern "C" int fsync(int file) { return sync_slowly(SYS_fsync, file); }
extern "C" int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }
