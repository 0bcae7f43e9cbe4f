#pragma once

#include <chrono>

namespace tidemesh {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;

// The host's monotonic clock. It has no now(): the host passes the time into every call.
struct HostClock {
  using duration = Duration;
};
using Instant = std::chrono::time_point<HostClock, Duration>;

// Far enough from the limits that adding or subtracting any real time cannot overflow.
inline constexpr Instant kNever{Duration{INT64_MAX / 4}};
inline constexpr Instant kLongAgo{Duration{INT64_MIN / 4}};

constexpr double to_ms(Duration d) { return static_cast<double>(d.count()) / 1e3; }
constexpr double to_seconds(Duration d) { return static_cast<double>(d.count()) / 1e6; }
constexpr Duration from_ms(double ms) { return Duration{static_cast<int64_t>(ms * 1e3)}; }
constexpr Duration from_seconds(double s) { return Duration{static_cast<int64_t>(s * 1e6)}; }

}  // namespace tidemesh
