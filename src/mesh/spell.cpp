#include "mesh/spell.h"

#include <algorithm>

#include "mesh/delay_floors.h"

namespace tidemesh {
namespace {

// The least of n timings lies above the floor by about the jitter over n. This many times that is allowed. At
// 8, twice as many of the clock meetings had a link 0.6 ms wrong.
constexpr double kJitterAllowance = 12;
// A few timings that agree may all have met the same queue: this much, over the cube of their number.
constexpr double kFirstQueueMs = 200;
// Only the low end of a range can make a frame late. At 1.5, three links in 140,000 were 0.6 ms wrong there.
constexpr double kLowEndCaution = 2;
constexpr double kHighEndCaution = 0.7;
constexpr double kLeastLuckMs = 0.15;  // at 0.1, one link in 1,200 was 0.03 ms wrong as its path shortened
constexpr double kJitterRange = 3;     // times its mean change
constexpr double kNearMs = 1.5;        // beyond the jitter, of a timing that reaches its wall
constexpr double kShorterMs = 0.7;     // than was claimed, which ends a spell; 1.5 let more changes pass

// A timing out that lies this far under its wall draws the turn out, by a share of the spell's age. With half
// as much, 70109's links were still 1.2 ms wrong; more was no safer.
constexpr double kNewLowMs = 0.1;
constexpr double kTurnShare = 0.2;
constexpr double kLongestTurnMs = 2000;

constexpr double kFewCalmTimings = 8;  // a false calm of a second had five
constexpr double kFewestToVouch = 4;   // with fewer, the allowance is over 8 ms

constexpr double kLongerPathMs = 2000;
// A rise one way only is far more often a queue that nobody has told of than a new route.
constexpr double kLopsidedPathMs = 10'000;
constexpr double kLongestSpellMs = 60'000;

}  // namespace

bool Spell::add(const Sample& sample) {
  // It may have taken a shorter path, on which the way in has not been timed. If so, the next few have too.
  if (sample.way == Way::out && all_.excess(sample.way, sample.at, sample.apparent) < -kNewLowMs) {
    turn_until_ = sample.at + std::min(kTurnShare * age(sample.now), kLongestTurnMs);
  }
  all_.add(sample.way, sample.at, sample.apparent);
  if (all_.round_trip() < claimed_ - kShorterMs) return false;

  take_turn(sample);
  Visits& visits = ways_[index(sample.way)];
  const double excess = all_.excess(sample.way, sample.at, sample.apparent);
  if (excess < kNearMs + sample.jitter) {
    ++visits.count;
    visits.calm_count += sample.calm;
    visits.jitter += sample.jitter;
    visits.met_at = sample.at;
  }
  if (excess < kNearMs + kJitterRange * sample.jitter + DelayFloors::kQueueMargin * sample.queues) {
    visits.explained_at = sample.now;
  }
  vouch(sample);
  if (all_.round_trip() == OffsetRange::kUnbounded) return true;
  began_ = std::min(began_, sample.now);
  claimed_ = std::max(claimed_, all_.round_trip() - std::max(luck(Way::in), luck(Way::out)));
  return true;
}

void Spell::take_turn(const Sample& sample) {
  witnesses_[turn_].add(sample.way, sample.at, sample.apparent);
  ways_[index(sample.way)].in_turn = true;
  if (!ways_[0].in_turn || !ways_[1].in_turn || sample.at < turn_until_) return;
  turn_ = 1 - turn_;
  ways_[0].in_turn = ways_[1].in_turn = false;
}

void Spell::vouch(const Sample& sample) {
  calm_since_ = sample.calm ? std::min(calm_since_, sample.now) : kNever;
  is_suspect_ = sample.queues > kNearMs + sample.jitter && ways_[index(Way::in)].calm_count < kFewCalmTimings;
  // Both walls must be reached late in the calm: a path that was shorter for a moment has left them behind.
  vouched_ |= sample.now - calm_since_ >= calm_to_vouch_ &&
              std::min(ways_[0].met_at, ways_[1].met_at) >= calm_since_ + calm_to_vouch_ / 2;
}

void Spell::vouch_for_all() {
  for (Visits& visits : ways_) visits.calm_count = visits.count;
  vouched_ = std::min(ways_[0].count, ways_[1].count) >= kFewestToVouch;
}

// By how much all the timings that way may have missed the floor. Those that were far from it have not sought
// it.
double Spell::luck(Way way) const {
  const Visits& visits = ways_[index(way)];
  const double fewest = std::min(ways_[0].count, ways_[1].count);
  if (fewest == 0) return OffsetRange::kUnbounded;
  return kLeastLuckMs + kJitterAllowance * visits.jitter / (visits.count * visits.count) +
         kFirstQueueMs / (fewest * fewest * fewest);
}

bool Spell::is_spent(double now) const {
  if (began_ == kNever) return false;
  const auto [one_way, both_ways] = std::minmax(ways_[0].explained_at, ways_[1].explained_at);
  // One that began on a path that was shorter only for a moment has nothing to lose.
  if (!vouched_)
    return now - one_way > kLongerPathMs || now - both_ways > std::max(kLongerPathMs - calm_to_vouch_, 0.0);
  // Its drift is good for about as long as it took to measure, and by then two queues may have drained.
  return now - both_ways > std::max(kLongerPathMs, age(both_ways)) ||
         now - one_way > std::max(kLopsidedPathMs, age(one_way)) ||
         (age(now) > kLongestSpellMs && now - calm_since_ > kLongerPathMs);
}

OffsetRange Spell::range(const OffsetRange& known) const {
  const OffsetRange proven = this->proven(known.at);
  // A queue that is older than the spell is inside its round trip, where it cannot see it.
  if (!vouched_) return proven;
  const auto range_for = [&](double luck) {
    const auto& [first, second] = witnesses_;
    return first.range(known, first.round_trip() - luck)
        .joined(second.range(known, second.round_trip() - luck));
  };
  // Bad luck on the way in makes the offset seem higher, and on the way out lower.
  OffsetRange range = range_for(kHighEndCaution * luck(Way::out));
  const OffsetRange safer = range_for(kLowEndCaution * luck(Way::in));
  range.low = std::max(safer.low, proven.low);
  range.least_drift = safer.least_drift;
  range.high = std::min(range.high, proven.high);
  // Ends that cross show that something assumed is false.
  return range.low < range.high && range.least_drift < range.most_drift ? range : proven;
}

}  // namespace tidemesh
