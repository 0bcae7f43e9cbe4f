#include "platform/scheduling.h"

#include "platform/heap.h"
#include "platform/windows/win32.h"

namespace tidemesh {

void ask_for_prompt_turns() {
  SetThreadPriority(GetCurrentThread(), THREAD_PRIORITY_HIGHEST);
  timeBeginPeriod(1);  // or every wait is rounded up to 15.6 ms
  // Windows 11 would ignore that, and slow the process down, once the browser hides its window.
  constexpr ULONG kSpeed = 1, kTimerResolution = 4;
  struct {
    ULONG version = 1, chosen = kSpeed | kTimerResolution, throttled = 0;
  } throttling;
  SetProcessInformation(GetCurrentProcess(), ProcessPowerThrottling, &throttling, sizeof throttling);
}

void move_heap_to_huge_pages() {}  // they need a right that only an administrator can give

Duration thread_processor_time() {
  FILETIME created{}, exited{}, kernel{}, user{};
  GetThreadTimes(GetCurrentThread(), &created, &exited, &kernel, &user);
  const auto ticks = [](FILETIME time) { return int64_t{time.dwHighDateTime} << 32 | time.dwLowDateTime; };
  return std::chrono::microseconds{(ticks(kernel) + ticks(user)) / 10};
}

}  // namespace tidemesh
