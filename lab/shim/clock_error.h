#pragma once

#include <atomic>
#include <cstdint>

namespace tidemesh::lab {

// Names the file that holds a process's ClockError.
inline constexpr const char* kClockErrorVariable = "TIDEMESH_LAB_CLOCK";

// How one peer's clocks differ from the host's. The lab and that peer's process share it in memory.
// Every time here is in nanoseconds.
struct ClockError {
  int64_t origin = 0;  // the host's CLOCK_BOOTTIME when the drift began
  double drift = 0;
  int64_t uptime_offset = 0;
  std::atomic<int64_t> wall_offset = 0;
  double slew = 0;             // the part of `drift` that is a time daemon's doing
  double wall_correction = 0;  // added to `drift` for the wall clock alone

  // How far it has drifted when the host's CLOCK_BOOTTIME reads `uptime`.
  int64_t gained_by(int64_t uptime) const { return gained_by(uptime, drift); }
  int64_t gained_by(int64_t uptime, double rate) const {
    return static_cast<int64_t>(static_cast<double>(uptime - origin) * rate);
  }
  int64_t reading_at(int64_t uptime) const { return uptime + uptime_offset + gained_by(uptime); }
  int64_t uptime_when_it_read(int64_t reading) const {
    return origin + static_cast<int64_t>(static_cast<double>(reading - uptime_offset - origin) / (1 + drift));
  }
};

}  // namespace tidemesh::lab
