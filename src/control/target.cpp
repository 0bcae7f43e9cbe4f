#include "control/target.h"

#include <algorithm>
#include <utility>

#include "base/smoothing.h"
#include "control/fair_rate.h"

namespace tidemesh {
namespace {

// The dead band: how many times the limit's load the target may make. Full rate is worth running a few
// uplinks harder for.
constexpr double kBand = 1.06;
constexpr double kBandAtCeiling = 1.13;
// The first cut costs every viewer full rate, so the worst off must give up their parity first.
constexpr double kBandForTheFew = 1.3;
// A target that is following goes all the way to its ceiling if that would be within this.
constexpr double kCloseToCeiling = 1.1;
// While a new camera's routes are forming, uplinks read far fuller than they will be.
constexpr Duration kRoutesFormIn = 8500ms;

// Beyond the band by this much is an overload, which has to be followed down and back. Less only pushes the
// target down to the band's edge, and slowly, so that noise moves it little.
constexpr double kLargeOverload = 1.07;
constexpr Duration kYieldsIn = 1s;
// A limit this far above the target is room. It has come back if the limit is also this far above its own
// average. A single uplink's is noisier.
constexpr double kRoom = 1.16;
constexpr double kStepOfOwn = 1.3;
constexpr Duration kUsualMemory = 2500ms;
// Room that has crept up is the saving as routes settle. It is taken in one step, when they have.
constexpr Duration kRoutesSettleIn = 20s;
// An overload's queues, repairs and moves have passed this long after it began, and after its last sign.
constexpr Duration kOverloadPasses = 5s;
constexpr Duration kFollowsFor = 3s;
constexpr Duration kFollowsIn = 250ms;

// How long load takes to move away from a shortage, and reports to show it.
constexpr Duration kTimeToMove = 2500ms;
// A shortage that most viewers share is believed once it has outlasted what queues can absorb.
constexpr Duration kShortageLasts = 200ms;
// Under a rate at rest, the limit dips whenever a gateway's load moves. Short of severe, a dip must outlast
// that.
constexpr double kSevereShortage = 1.22;
constexpr Duration kDipLasts = 1500ms;
// The most that moving load is expected to win for the worst off.
constexpr double kGainFromMoving = 1.13;
// Room is believed once it has outlasted one round of reports.
constexpr Duration kRoomLasts = 600ms;
// A limit this far past the ceiling leaves no doubt that full rate fits.
constexpr double kPastCeiling = 1.1;

}  // namespace

Target::Target(RateRange range, Rate start, Instant now)
    : range_(range),
      level_(start),
      updated_at_(now),
      follows_until_(now + (start < range.max ? kOverloadPasses : kRoutesFormIn)),
      usual_{now, start, start, start} {}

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
  recent_.push_back({now, own, worst, std::max(*lower(limit.typical, ample), worst)});
  while (recent_.front().at < now - kTimeToMove) recent_.pop_front();

  // A shortage is believed once load has had time to move, or sooner if most share it and it has nowhere to
  // go.
  const Rate lasting = over(kTimeToMove, &Sample::worst).max;
  const Rate sudden = over(kShortageLasts, &Sample::typical).max;
  const bool urgent = rate() == range_.max || load_ratio(rate(), sudden) > kSevereShortage;
  const Duration lasts = now < follows_until_ ? kRoomLasts : kDipLasts;
  const Rate shared = std::min(urgent ? sudden : over(lasts, &Sample::typical).max, own);
  const double band = rate() == range_.max                     ? kBandForTheFew
                      : lasting > overloaded_below(range_.max) ? kBandAtCeiling
                                                               : kBand;
  const Rate edge = std::min(scaled_by_load(lasting, band), scaled_by_load(shared, kBand));

  const bool overloaded = load_ratio(rate(), edge) > (rate() == range_.max ? 1 : kLargeOverload);
  const bool room = finds_room(now, elapsed) && rate() < range_.max;
  if (overloaded && now >= follows_until_) follows_until_ = now + kOverloadPasses;
  if (overloaded || room) follows_until_ = std::max(follows_until_, now + kFollowsFor);

  const bool follows = now < follows_until_;
  Rate goal = std::min(rate(), edge);
  if (follows) {
    const Rate at_least = over(kRoomLasts, &Sample::worst).min;
    const Rate typical = over(kRoomLasts, &Sample::typical).min;
    // In a shortage all round, load is still moving, and the worst off will end up near the typical viewer.
    const double gain = typical < range_.max ? kGainFromMoving : 1;
    if (scaled_by_load(at_least, kCloseToCeiling) >= range_.max && std::min(typical, shared) >= range_.max) {
      goal = ample;
    } else if (rate() < range_.max || overloaded) {
      const Rate risen = std::max(rate(), std::min(scaled_by_load(at_least, gain), typical));
      goal = std::min({risen, scaled_by_load(lasting, gain), shared});
    }
  }
  // Two rises that were soon taken back show a limit that comes and goes, so the next must outlast that.
  if (overloaded && now - std::exchange(rose_at_, kLongAgo) < kOverloadPasses)
    relapses_ = {relapses_[1], now};
  if (now - relapses_[0] < kRoutesSettleIn && now - room_since_ < kOverloadPasses)
    goal = std::min(goal, rate());
  if (load_ratio(goal, rate()) > kRoom) rose_at_ = now;
  level_ =
      overloaded ? goal : rate() + (goal - rate()) * weight_of(elapsed, follows ? kFollowsIn : kYieldsIn);
}

// The worst limit jumps about as viewers move, so it is the others that tell a step from noise.
bool Target::finds_room(Instant now, Duration elapsed) {
  const auto stepped_up = [&](Rate Sample::*limit, double step) {
    const Rate latest = over(kRoomLasts, limit).min;
    Rate& usual = usual_.*limit;
    return load_ratio(latest, std::exchange(
                                  usual, usual + (latest - usual) * weight_of(elapsed, kUsualMemory))) > step;
  };
  const bool for_most = stepped_up(&Sample::typical, kRoom);
  const bool here = stepped_up(&Sample::own, kStepOfOwn);
  const bool room = load_ratio(over(kRoomLasts, &Sample::worst).min, rate()) > kRoom;
  room_since_ = room ? std::min(room_since_, now) : kNever;
  return (room && (for_most || here)) || now - room_since_ > kRoutesSettleIn ||
         over(kTimeToMove, &Sample::worst).min >= range_.max * kPastCeiling;
}

RateRange Target::over(Duration time, Rate Sample::*limit) const {
  RateRange range{recent_.back().*limit, recent_.back().*limit};
  for (const Sample& sample : recent_) {
    if (sample.at >= updated_at_ - time)
      range = {std::min(range.min, sample.*limit), std::max(range.max, sample.*limit)};
  }
  return range;
}

Rate Target::rate() const { return std::clamp(level_, range_.min, range_.max); }

}  // namespace tidemesh
