// OpenSSL repeats a flight by the real clock, so a test that the machine held up for 200 ms saw other
// datagrams than it had asked for. In this program that clock stands still. The tests' own time is virtual.

#ifndef _WIN32
#include <sys/time.h>

extern "C" int gettimeofday(timeval* now, void*) noexcept {
  *now = {.tv_sec = 1'800'000'000};
  return 0;
}
#endif
