#pragma once

#include <filesystem>
#include <memory>

#include "platform/descriptor.h"
#include "scenario/cast.h"
#include "shim/clock_error.h"

namespace tidemesh::lab {

// One peer's wrong clocks, which its process reads through the shim. Any thread may read this too.
class PeerClock {
 public:
  // `file` is made for the shim to map. `uptime` is added to every peer's reading, to keep it above zero.
  static Result<PeerClock> create(const std::filesystem::path& file, const ClockSpec& spec, Duration uptime);

  // What api_now() gives inside that process.
  Instant now() const;
  // The host's own reading at the moment when the peer's clock showed `reading`.
  Instant to_host(Instant reading) const;
  // Puts the wall clock this far from where it would have been.
  void step_wall(Duration by);

 private:
  PeerClock(std::shared_ptr<ClockError> shared, Duration offset)
      : shared_(std::move(shared)), offset_(offset) {}

  std::shared_ptr<ClockError> shared_;
  Duration offset_;
};

// The shim as a file in memory, which children inherit. The lab carries it inside itself.
Result<Fd> open_shim();

}  // namespace tidemesh::lab
