#include "mesh/wall_clock.h"

#include "mesh/corridor.h"

namespace tidemesh {
namespace {

constexpr Duration kMarkEvery = 1s;
constexpr Duration kSameReading = 1ms;
// A clock that was set right cannot be told from one that was set wrong. So the former reading is kept for as
// long as it is a witness, and at least this long.
constexpr Duration kFormerKept = 5min;

}  // namespace

void WallClock::read(Instant now, Duration lead) {
  const bool first = !present_;
  present_ = lead;
  const Duration moved = lead - mark_;
  // A time daemon that only keeps the clock right moves it by as much as this host's crystal is out.
  if (!first && std::chrono::abs(moved) >
                    kSameReading + from_ms(to_ms(now - marked_at_) * OffsetRange::kMostDrift / 2)) {
    if (!former_ || present_is_likelier_) {
      former_ = mark_;
      former_since_ = now;
      present_is_likelier_ = false;
    }
  } else if (now < marked_at_ + kMarkEvery) {
    return;
  } else if (former_) {
    *former_ += moved;
    if (std::chrono::abs(*former_ - lead) <= kSameReading) former_.reset();
  }
  mark_ = lead;
  marked_at_ = now;
}

void WallClock::weigh(Instant now, size_t for_present, size_t for_former, bool former_is_witness) {
  present_is_likelier_ = for_present > for_former;
  if (present_is_likelier_ && !former_is_witness && now > former_since_ + kFormerKept) former_.reset();
}

}  // namespace tidemesh
