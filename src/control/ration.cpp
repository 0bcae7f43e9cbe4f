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
// But they come down more slowly in a mild shortage, so a viewer also waits while the room still grows by
// this much in this time. Whoever sheds too soon can be left without, as the others' parity takes up the
// room.
constexpr double kGrowth = 1.05;
constexpr Duration kGrowsWithin = 2s;
// Sources took up to 6 s. Waiting for 10 s lost twice the frames where the shortage was to last.
constexpr Duration kLongestGrace = 7s;
constexpr Duration kMemory = 2s;
constexpr double kLeastShare = 0.01;
constexpr double kMostRoom = 2;

}  // namespace

void Ration::update(Instant now, std::optional<double> room) {
  const Duration elapsed = now - std::exchange(updated_at_, now);
  const double fits = std::min(room.value_or(kMostRoom), kMostRoom);
  short_since_ = fits < kShortBelow ? std::min(short_since_, now) : kNever;
  if (fits > grows_from_ * kGrowth) {
    grows_from_ = fits;
    grew_at_ = now;
  }
  grows_from_ = std::min(grows_from_, fits);
  const Duration grace = now < grew_at_ + kGrowsWithin ? kLongestGrace : kGrace;
  if (share_ == 1 && now - short_since_ < grace) return;
  share_ = std::clamp(share_ + (fits - share_) * weight_of(elapsed, kMemory), kLeastShare, 1.0);
}

}  // namespace tidemesh
