#include "control/target.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/smoothing.h"
#include "control/fair_rate.h"

namespace tidemesh {
namespace {

// The dead band: how many times the limit's load the target may make. Full rate is worth running uplinks
// harder for.
constexpr double kBandWhenCut = 1.06;
constexpr double kBandAtCeiling = 1.13;
// A target that is following goes all the way to its ceiling if that would be within this.
constexpr double kCloseToCeiling = 1.1;
// While a new camera's routes are forming, uplinks read far fuller than they will be.
constexpr Duration kRoutesFormIn = 8500ms;

// Beyond the band by this much is an overload, which has to be followed down and back.
constexpr double kLargeOverload = 1.07;
// A limit this far above both its own average and the target is room that has come back. Less is the slow
// saving as routes settle, which is not worth a change that viewers would see.
constexpr double kStepUp = 1.16;
constexpr Duration kUsualMemory = 2500ms;
// An overload's queues, repairs and moves have passed by then.
constexpr Duration kFollowsFor = 4000ms;
// Of any move but the answer to an overload.
constexpr Duration kMovesIn = 250ms;

// How long load takes to move away from a shortage, and reports to show it.
constexpr Duration kTimeToMove = 2500ms;
// Room is believed once it has outlasted one round of reports.
constexpr Duration kRoomLasts = 600ms;
// A limit this far past the ceiling leaves no doubt that full rate fits.
constexpr double kPastCeiling = 1.1;

}  // namespace

Target::Target(RateRange range, Rate start, Instant now)
    : range_(range),
      level_(start),
      updated_at_(now),
      follows_until_(now + (start < range.max ? kFollowsFor + kRoomLasts : kRoutesFormIn)),
      usual_(start) {}

void Target::set_range(RateRange range, Instant now) {
  if (range.max > std::exchange(range_, range).max) follows_until_ = now + kFollowsFor;
}

Rate Target::highest_that_counts(Rate ceiling) { return scaled_by_load(ceiling, kPastCeiling); }

Rate Target::overloaded_below(Rate target) { return scaled_by_load(target, 1 / kBandAtCeiling); }

void Target::update(Instant now, const RateLimit& limit) {
  const Duration elapsed = now - std::exchange(updated_at_, now);
  const Rate ample = highest_that_counts(range_.max);
  const Rate own = *lower(limit.own, ample);
  const Rate worst = *lower(limit.worst, own);
  recent_.emplace_back(now, worst);
  while (recent_.front().first < now - kTimeToMove) recent_.pop_front();
  usual_ = usual_ + (worst - usual_) * weight_of(elapsed, kUsualMemory);

  // A shortage is believed once it has lasted, or at once if most viewers share it and load has nowhere to
  // go.
  const Rate lasting = std::ranges::max(recent_ | std::views::values);
  const Rate at_most = std::min({lasting, std::max(limit.typical.value_or(ample), worst), own});
  const Rate at_least = lowest_since(now - kRoomLasts);

  const double band =
      at_most > overloaded_below(range_.max) || rate() == range_.max ? kBandAtCeiling : kBandWhenCut;
  const Rate edge = std::min(scaled_by_load(at_most, band), scaled_by_load(own, kBandWhenCut));
  const bool overloaded = load_ratio(rate(), edge) > kLargeOverload;
  const bool room = load_ratio(at_least, std::max(usual_, rate())) > kStepUp ||
                    lowest_since(now - kTimeToMove) >= range_.max * kPastCeiling;
  if (overloaded || (room && rate() < range_.max))
    follows_until_ = std::max(follows_until_, now + kFollowsFor);

  Rate goal = std::min(rate(), edge);
  if (now < follows_until_) {
    const bool fits = scaled_by_load(at_least, kCloseToCeiling) >= range_.max && edge >= range_.max;
    if (fits || rate() < range_.max || overloaded)
      goal = fits ? ample : std::clamp(rate(), at_least, at_most);
  }
  level_ = overloaded ? goal : rate() + (goal - rate()) * weight_of(elapsed, kMovesIn);
}

Rate Target::lowest_since(Instant from) const {
  Rate lowest = recent_.back().second;
  for (const auto& [at, rate] : recent_) lowest = at >= from ? std::min(lowest, rate) : lowest;
  return lowest;
}

Rate Target::rate() const { return std::clamp(level_, range_.min, range_.max); }

}  // namespace tidemesh
