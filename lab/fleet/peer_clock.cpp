#include "fleet/peer_clock.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "platform/clock.h"

asm(".pushsection .rodata\n"
    "tidemesh_shim_begin: .incbin \"" TIDEMESH_SHIM_FILE
    "\"\n"
    "tidemesh_shim_end:\n"
    ".popsection");
extern "C" const char tidemesh_shim_begin[], tidemesh_shim_end[];

namespace tidemesh::lab {
namespace {

int64_t to_nanoseconds(Duration duration) { return std::chrono::nanoseconds{duration}.count(); }
int64_t to_nanoseconds(Instant instant) { return to_nanoseconds(instant.time_since_epoch()); }
Instant to_instant(int64_t nanoseconds) { return Instant{Duration{nanoseconds / 1000}}; }

}  // namespace

Result<PeerClock> PeerClock::create(const std::filesystem::path& file, const ClockSpec& spec,
                                    Duration uptime) {
  const Fd fd{open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)};
  void* memory = posix_fallocate(fd.get(), 0, sizeof(ClockError)) == 0
                     ? mmap(nullptr, sizeof(ClockError), PROT_READ | PROT_WRITE, MAP_SHARED, fd.get(), 0)
                     : MAP_FAILED;
  if (memory == MAP_FAILED) return fail("cannot write {}; set TMPDIR to a folder with room", file.string());
  const double drift_ppm = spec.drift_ppm + spec.slew_ppm;
  auto* clock = new (memory) ClockError{.origin = to_nanoseconds(api_now()),
                                        .drift = drift_ppm / 1e6,
                                        .uptime_offset = to_nanoseconds(uptime + spec.offset),
                                        .wall_offset = to_nanoseconds(spec.wall_offset()),
                                        .slew = spec.slew_ppm / 1e6,
                                        .wall_correction = (spec.wall_drift_ppm() - drift_ppm) / 1e6};
  return PeerClock{{clock, [](ClockError* mapped) { munmap(mapped, sizeof *mapped); }}, spec.wall_offset()};
}

Instant PeerClock::now() const {
  timespec uptime;  // api_now() would round it before the drift is added, and the shim does not
  clock_gettime(CLOCK_BOOTTIME, &uptime);
  return to_instant(shared_->reading_at(uptime.tv_sec * 1'000'000'000 + uptime.tv_nsec));
}

Instant PeerClock::to_host(Instant reading) const {
  return to_instant(shared_->uptime_when_it_read(to_nanoseconds(reading)));
}

void PeerClock::step_wall(Duration by) { shared_->wall_offset = to_nanoseconds(offset_ + by); }

Result<Fd> open_shim() {
  Fd fd{memfd_create("tidemesh-lab-shim", 0)};
  const auto size = static_cast<ssize_t>(reinterpret_cast<uintptr_t>(tidemesh_shim_end) -
                                         reinterpret_cast<uintptr_t>(tidemesh_shim_begin));
  if (write(fd.get(), tidemesh_shim_begin, size) != size)
    return fail("cannot unpack the shim: {}", errno_text());
  return fd;
}

}  // namespace tidemesh::lab
