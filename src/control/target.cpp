#include "control/target.h"

#include <algorithm>
#include <utility>

#include "base/smoothing.h"
#include "control/fair_rate.h"

namespace tidemesh {
namespace {

using Sample = RecentLimits::Sample;
constexpr Duration kRound = RecentLimits::kRound;

// All bands are in load: how many times the limit's load the target makes, or the other way round.
// Beyond this is an overload.
constexpr double kBand = 1.13;
// About the ceiling parity gives way first, which hides half of a shortage.
constexpr double kBandAtCeiling = 1.06;
// A target may rest a whole band above the limit of the worst off, so theirs is wider. It is wider still at
// the ceiling, since the first cut costs every viewer full rate.
constexpr double kBandForTheFew = 1.21;
constexpr double kBandForTheFewAtCeiling = 1.3;
constexpr double kSevere = 1.22;
constexpr double kCollapse = 2;
// The most that moving load is expected to win for the worst off.
constexpr double kGainFromMoving = 1.13;

// Less room than this is not worth a move.
constexpr double kRoom = 1.16;
constexpr double kRoomAtRest = 1.2;
// A limit that is this far above its own average has stepped. A single uplink's is noisier, and so is
// that of the worst off.
constexpr double kStep = 1.16;
constexpr double kNoisyStep = 1.3;
// Nobody reports a limit far past the ceiling, so a step to there shows only in part.
constexpr double kStepToCeiling = 1.1;
// Routes that settle save less than this, so more shows a change that gave no other sign.
constexpr double kUnexplainedRoom = 1.7;
// A limit this far past the ceiling leaves no doubt that full rate fits.
constexpr double kPastCeiling = 1.1;
// A target that is following goes all the way to its ceiling if that would be within this.
constexpr double kCloseToCeiling = 1.1;

// The promised 10 s, less the second that a change can take to show.
constexpr Duration kSettlesIn = 9s;
// While a new camera's routes are forming, uplinks read far fuller than they will be.
constexpr Duration kRoutesFormIn = 8500ms;
// An overload's queues, repairs and moves have passed this long after it began, and after its last sign.
constexpr Duration kOverloadPasses = 5s;
constexpr Duration kFollowsFor = 3s;
constexpr Duration kFollowsIn = 250ms;

// How long load takes to move away from a shortage, and reports to show it.
constexpr Duration kTimeToMove = 2500ms;
// A shortage that most viewers share is believed once it has outlasted what queues can absorb.
constexpr Duration kShortageLasts = 200ms;
// A dip that is over this soon after the cut that it caused has hardly moved the limit's average.
constexpr Duration kDipPasses = 3 * kRound;
// A limit that has wandered, or whose rises were taken back, is slow to be believed for this long.
constexpr Duration kDoubtedFor = 30s;

}  // namespace

Target::Target(RateRange range, Rate start, Instant now)
    : range_(range),
      level_(start),
      limits_(start, now),
      updated_at_(now),
      severe_at_(now),
      routes_form_until_(start < range.max ? now : now + kRoutesFormIn) {
  begin_to_settle(now, 0s);
}

void Target::set_range(RateRange range, Instant now) {
  if (range.max > std::exchange(range_, range).max) begin_to_settle(now, 0s);
}

void Target::on_change(Instant now) { settles_until_ = std::max(settles_until_, now + kOverloadPasses); }

void Target::begin_to_settle(Instant now, Duration since_change) {
  settles_until_ = now - since_change + kSettlesIn;
  follows_until_ = now + kOverloadPasses;
}

Rate Target::highest_that_counts(Rate ceiling) { return scaled_by_load(ceiling, kPastCeiling); }

Rate Target::overloaded_below(Rate target) { return scaled_by_load(target, 1 / kBand); }

void Target::update(Instant now, const RateLimit& limit) {
  const Duration elapsed = now - std::exchange(updated_at_, now);
  const Rate ample = highest_that_counts(range_.max);
  const Rate own = *lower(limit.own, ample);
  const Rate worst = *lower(limit.worst, own);
  const Rate typical = std::max(*lower(limit.typical, ample), worst);
  limits_.add(now, {own, worst, typical});

  // Nothing can move off this node's own uplink, so only a target at rest waits for that to pass.
  const Duration waited = shortage_must_last(now);
  const bool at_once = settles(now) || load_ratio(rate(), own) > kCollapse;
  const Rate of_own = at_once ? own : own_limit(waited);
  const Rate shared = std::min(shared_limit(waited), of_own);
  const bool overloaded = is_overloaded(now, shared, of_own);
  if (has_stepped_up() || now - overloaded_at_ < kDipPasses) stepped_at_ = now;
  const bool room = !overloaded && has_room(now);
  const bool leaps = room && !follows(now);

  if (overloaded || room) {
    // The wake of a change must not put off the rest. Only a second shortage does.
    const bool severe = load_ratio(rate(), std::min(typical, own)) > kSevere;
    const bool second = severe && now - std::exchange(severe_at_, now) > kFollowsFor;
    if (!settles(now) || second) begin_to_settle(now, overloaded ? waited : room_must_last(now));
    if (overloaded) overloaded_at_ = now;
    follows_until_ = std::min(std::max(follows_until_, now + kFollowsFor), settles_until_);
  }
  const bool harmless = now - overloaded_at_ > RecentLimits::kKeptFor && typical > overloaded_below(rate());
  if (!settles(now) && harmless && limits_.lasting_fall(&Sample::typical) > kSevere) wandered_at_ = now;
  if (overloaded && now - std::exchange(rose_at_, kLongAgo) < kOverloadPasses)
    relapses_ = {relapses_[1], now};

  const Rate next = goal(now, shared, overloaded);
  if (!follows(now) && !(now < routes_form_until_ && next > rate())) return;
  if (load_ratio(next, rate()) > kStep) rose_at_ = now;
  level_ = overloaded || leaps ? next : rate() + (next - rate()) * weight_of(elapsed, kFollowsIn);
}

// The mesh's chores come in bursts, each of which takes a thin uplink for most of a round.
Rate Target::own_limit(Duration lasted) const {
  return limits_.at_most(&Sample::own, std::max(lasted, kRound));
}

Rate Target::shared_limit(Duration lasted) const {
  return std::min(limits_.at_most(&Sample::typical, lasted), own_limit(lasted));
}

// Under a rate at rest, the limit dips whenever a gateway's load moves, and a mild dip must outlast that.
Duration Target::shortage_must_last(Instant now) const {
  const bool doubted = now - wandered_at_ < kDoubtedFor && !settles(now);
  if (load_ratio(rate(), shared_limit(kShortageLasts)) > (doubted ? kCollapse : kSevere))
    return kShortageLasts;
  if (doubted) return kTimeToMove;
  return settles(now) || near_ceiling() ? kRound : kTimeToMove;
}

bool Target::is_overloaded(Instant now, Rate shared, Rate own) const {
  const bool fell = limits_.step_up(&Sample::typical) < 1 / kBandAtCeiling;
  const Rate of_the_few = limits_.at_most(&Sample::worst, kTimeToMove);
  const bool narrow = (at_ceiling() && settles(now)) || (near_ceiling() && fell);
  // A limit that comes and goes by more than the narrow band also dips below it for no cause, but not for
  // long.
  const bool may_pass = limits_.earlier_spread(&Sample::typical) > kBandAtCeiling;
  const Rate mild = may_pass ? std::min(limits_.at_most(&Sample::typical, kTimeToMove), own) : shared;
  return load_ratio(rate(), shared) > kBand || (narrow && load_ratio(rate(), mild) > kBandAtCeiling) ||
         load_ratio(rate(), of_the_few) > (at_ceiling() ? kBandForTheFewAtCeiling : kBandForTheFew);
}

Duration Target::room_must_last(Instant now) const {
  return now - std::max(wandered_at_, relapses_[0]) < kDoubtedFor ? RecentLimits::kKeptFor : kRound;
}

// The worst limit jumps about as viewers move, so a step in that alone must outlast their moves.
bool Target::has_stepped_up() const {
  const double step = limits_.at_least(&Sample::typical, kRound) > range_.max ? kStepToCeiling : kStep;
  return limits_.step_up(&Sample::typical) > step || limits_.step_up(&Sample::own) > kNoisyStep ||
         limits_.lasting_rise(&Sample::worst) > kNoisyStep;
}

bool Target::has_room(Instant now) const {
  if (at_ceiling()) return false;
  const Rate lately = limits_.at_least(&Sample::worst, room_must_last(now));
  const Rate for_long = limits_.at_least(&Sample::worst, std::max(room_must_last(now), kTimeToMove));
  if (for_long >= range_.max * kPastCeiling || load_ratio(for_long, rate()) > kUnexplainedRoom) return true;

  // A step shows after a round, and would have faded before the room of a doubted limit had lasted.
  const bool stepped = now - stepped_at_ <= room_must_last(now) - kRound;
  if (!stepped && !settles(now)) return false;
  return load_ratio(lately, rate()) > (follows(now) ? kRoom : kRoomAtRest) || full_rate_fits(now);
}

bool Target::full_rate_fits(Instant now) const {
  const Duration lasts = room_must_last(now);
  return scaled_by_load(limits_.at_least(&Sample::worst, lasts), kCloseToCeiling) >= range_.max &&
         std::min(limits_.at_least(&Sample::typical, lasts), limits_.at_least(&Sample::own, 0s)) >=
             range_.max;
}

Rate Target::goal(Instant now, Rate shared, bool overloaded) const {
  const Duration lasts = room_must_last(now);
  const Rate worst = limits_.at_least(&Sample::worst, lasts);
  const Rate typical = limits_.at_least(&Sample::typical, lasts);
  if (at_ceiling() && !overloaded) return range_.max;
  if (full_rate_fits(now)) return highest_that_counts(range_.max);

  // In a shortage all round, load is still moving, and the worst off will end up near the typical viewer.
  const double gain = limits_.at_least(&Sample::typical, kRound) < range_.max ? kGainFromMoving : 1;
  const Rate risen = std::max(rate(), std::min(scaled_by_load(worst, gain), typical));
  return std::min({risen, scaled_by_load(limits_.at_most(&Sample::worst, kTimeToMove), gain), shared});
}

bool Target::near_ceiling() const { return load_ratio(range_.max, rate()) < kBandAtCeiling; }

Rate Target::rate() const { return std::clamp(level_, range_.min, range_.max); }

}  // namespace tidemesh
