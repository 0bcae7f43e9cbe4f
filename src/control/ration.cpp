#include "control/ration.h"

#include <algorithm>
#include <utility>

#include "base/smoothing.h"

namespace tidemesh {
namespace {

// Relays that are only this far past their goal still deliver nearly everything.
constexpr double kShortBelow = 0.82;
// Longer than the sources need to reach their floors, with encoders that follow a second late.
constexpr Duration kGrace = 5s;
constexpr Duration kMemory = 2s;
constexpr double kLeastShare = 0.01;
constexpr double kMostRoom = 2;

}  // namespace

void Ration::update(Instant now, std::optional<double> room) {
  const Duration elapsed = now - std::exchange(updated_at_, now);
  const double fits = std::min(room.value_or(kMostRoom), kMostRoom);
  short_since_ = fits < kShortBelow ? std::min(short_since_, now) : kNever;
  if (share_ == 1 && now - short_since_ < kGrace) return;
  share_ = std::clamp(share_ + (fits - share_) * weight_of(elapsed, kMemory), kLeastShare, 1.0);
}

}  // namespace tidemesh
