#include "platform/clock.h"

#include "platform/windows/win32.h"

namespace tidemesh {

// The performance counter is the same for all processes, and counts on through sleep and hibernation.
Duration steady_now() {
  LARGE_INTEGER rate, count;
  QueryPerformanceFrequency(&rate);
  QueryPerformanceCounter(&count);
  const auto [seconds, rest] = std::lldiv(count.QuadPart, rate.QuadPart);
  return std::chrono::seconds{seconds} + Duration{rest * 1'000'000 / rate.QuadPart};
}

Instant host_now() { return Instant{steady_now()}; }

// Nothing slews the counter.
Instant api_now() { return host_now(); }
Duration api_lead() { return {}; }

// Its time service sets a home computer's clock too seldom to hold it within milliseconds.
bool is_wall_clock_synchronised() { return false; }

}  // namespace tidemesh
