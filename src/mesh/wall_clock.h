#pragma once

#include <optional>

#include "base/time.h"

namespace tidemesh {

// By how much this host's wall clock is ahead of its host clock: now, and as it would be had nobody stepped
// or slewed it. Either may be the right one. See journal/bug-stepped-wall-clock.md.
class WallClock {
 public:
  void read(Instant now, Duration lead);

  std::optional<Duration> present() const { return present_; }
  std::optional<Duration> former() const { return former_; }

  // Call it a few times a second, with how many links allow each reading.
  void weigh(Instant now, size_t for_present, size_t for_former, bool former_is_witness);

 private:
  std::optional<Duration> present_;
  std::optional<Duration> former_;
  Instant former_since_ = kLongAgo;
  bool present_is_likelier_ = false;
  // An earlier reading, against which a slew adds up.
  Duration mark_{};
  Instant marked_at_ = kLongAgo;
};

}  // namespace tidemesh
