#include "rate/target.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/ramp.h"
#include "rate/smoothing.h"

namespace tidemesh {
namespace {

// Prices count up to this far outside the range, so that noise around the ceiling does not pull the target
// off it.
constexpr double kOverhang = 1.15;
constexpr Duration kRecentMemory = 200ms;

// A price has fallen once its shortfall beyond the least, summed over time, is proof enough. So a fall by a
// quarter or more is believed in 0.3 s, one by a tenth in 2 s, and a single wild price never.
constexpr double kLeastFall = 0.08;
constexpr double kMostShortfall = 0.2;
constexpr double kProofOfFallS = 0.05;
constexpr Duration kUntried = 500ms;  // a ceiling that has not held this long needs no disproving
// A price has risen when it stays this far above the settled one, or above the ceiling, for this long.
constexpr double kLeastRise = 0.25;
constexpr Duration kConfirmation = 400ms;
// A new camera goes by a low guess at first, and must then catch up with the others in full.
constexpr Duration kYoung = 4s;
constexpr double kLeastRiseWhileYoung = 0.03;

// After a move, the average's memory grows with the time since.
constexpr Duration kShortestMemory = 250ms;
constexpr Duration kLongestMemory = 8s;
constexpr Duration kPursuit = 700ms;
constexpr double kMemoryGrowth = 0.35;
// Then it all but stops, since a price wanders, and creeps up by a tenth as an overload's handovers end.
constexpr Duration kRebound = 2s;
constexpr double kReluctanceAtRest = 10;
// But it is drawn to within these of the price, so that sources that overshot differently end up together.
constexpr double kMostBelowPrice = 0.09;
constexpr double kMostAbovePrice = 0.05;
constexpr Duration kCatchingUp = 600ms;

}  // namespace

Target::Target(RateRange range, Instant now)
    : range_(range),
      started_at_(now),
      updated_at_(now),
      recent_(std::log(range.max.kbps() * kOverhang)),
      settled_(recent_) {}

void Target::update(Instant now, std::optional<Rate> price) {
  const Duration elapsed = now - std::exchange(updated_at_, now);
  const Rate highest = range_.max * kOverhang;
  const double latest =
      std::log(std::clamp(price.value_or(highest), range_.min * (1 / kOverhang), highest).kbps());
  recent_ += (latest - recent_) * weight_of(elapsed, kRecentMemory);

  if (has_fallen(now, elapsed, latest)) {
    settled_ = recent_ = latest;
    moved_at_ = now;
  }
  if (has_risen(now)) moved_at_ = now;
  const Duration at_rest = std::max(now - moved_at_ - kPursuit, Duration{});
  const double resting = ramp(to_ms(at_rest), to_ms(kRebound), to_ms(2 * kRebound));
  const double reluctance = std::lerp(1, kReluctanceAtRest, resting);
  const double slowing_ms = std::min(to_ms(at_rest) * kMemoryGrowth, to_ms(kLongestMemory)) * reluctance;
  settled_ += (recent_ - settled_) * weight_of(elapsed, kShortestMemory + from_ms(slowing_ms));

  // Not at once: a price leaps for a moment whenever a gateway changes hands.
  const double astray = std::clamp(settled_, recent_ - kMostBelowPrice, recent_ + kMostAbovePrice) - settled_;
  astray_since_ = astray != 0 ? std::min(astray_since_, now) : kNever;
  if (now - astray_since_ >= kCatchingUp) settled_ += astray * weight_of(elapsed, kCatchingUp);
}

bool Target::has_fallen(Instant now, Duration elapsed, double latest) {
  const double shortfall = std::log(rate().kbps()) - latest - kLeastFall;
  shortfall_s_ = std::max(shortfall_s_ + std::min(shortfall, kMostShortfall) * to_seconds(elapsed), 0.0);
  if (shortfall_s_ <= (now - started_at_ < kUntried ? 0 : kProofOfFallS)) return false;
  shortfall_s_ = 0;
  return true;
}

bool Target::has_risen(Instant now) {
  const double ceiling = std::log(range_.max.kbps());
  const double least = now - started_at_ < kYoung ? kLeastRiseWhileYoung : kLeastRise;
  const bool above = recent_ - settled_ > least || (recent_ > ceiling && settled_ < ceiling);
  above_since_ = above ? std::min(above_since_, now) : kNever;
  return now - above_since_ >= kConfirmation;
}

Rate Target::rate() const { return std::clamp(Rate::from_kbps(std::exp(settled_)), range_.min, range_.max); }

}  // namespace tidemesh
