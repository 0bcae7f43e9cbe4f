#include "mesh/drift_watch.h"

#include "mesh/clock_interval.h"

namespace tidemesh {
namespace {

constexpr double kCrystals = OffsetRange::kMostDrift;
constexpr double kClearingDrift = 1.25 * kCrystals;  // or the worst crystals would never be cleared
constexpr double kUntriedDrift = 0.01;  // two clocks, each five times as far out as a crystal can be
constexpr double kDriftMargin = 2;
constexpr double kLeastClearingMs = 1600;
// A path that shortens while a queue builds the other way looks like a runaway, but only once. And two queues
// of which one drains as the other builds do so only for a second or two.
constexpr double kAgainWithinMs = 2000;
constexpr double kRunsAwayAfterMs = 3000;
constexpr double kForgetsAfterMs = 9000;

// By how much the least of that many round trips may lie above the floor. With more than four times the
// jitter, a new link under 2 ms of it was too slow to see a clock that gains 5%.
double noise_of(double round_trips, double jitter) {
  return 1 + jitter * std::clamp(14 / std::sqrt(round_trips), 0.5, 4.0);
}

FallingBound negated(Passage passage) {
  return {to_ms(passage.at.time_since_epoch()), -to_ms(passage.apparent)};
}

}  // namespace

bool DriftWatch::Trend::add(const FallingBound& lengthens, const FallingBound& shortens, double round_trip,
                            double noise, double present_round_trip) {
  const double span = shortens.since - longer.since;
  const double moved = round_trip + longer.low + shortens.low;
  if (span > 0 && moved - noise > kCrystals * span) {
    const bool again = longer.since < moved_to.since + kAgainWithinMs &&
                       shortens.low > moved_to.at(shortens.since, -kCrystals);
    *this = {lengthens,
             shortens,
             in_doubt || again,
             shortens,
             again ? moving_since : shortens.since,
             again ? std::max(drift, moved / span) : drift};
    return true;
  }
  longer.raise(lengthens, kCrystals);
  shorter.raise(shortens, -kClearingDrift);
  if (lengthens.since > shorter.since + kLeastClearingMs)
    in_doubt &= std::max(round_trip - noise, present_round_trip) + lengthens.low +
                    shorter.at(lengthens.since, -kClearingDrift) <
                0;
  if (!in_doubt) drift = 0;
  return false;
}

bool DriftWatch::add(Passage out, Passage in, double jitter_ms, double present_round_trip_ms) {
  const double now = to_ms(in.at.time_since_epoch());
  const double round_trip = to_ms(out.apparent + in.apparent);
  const double change = round_trip - std::exchange(latest_round_trip_, round_trip);
  if (++round_trips_ == 1) quiet_since_ = now;
  if (round_trips_ > 1) round_trip_jitter_.add(change);
  // One that is less than nothing has had a clock jump in it.
  if (round_trip < -kUntriedDrift * kRunsAwayAfterMs) return false;
  least_round_trip_ = std::min(least_round_trip_, round_trip);
  // A runaway adds to each way's jitter, and a queue to the round trip's.
  const double noise = noise_of(round_trips_, std::min(jitter_ms, round_trip_jitter_.ms()));
  const bool fell = falling_.add(negated(out), negated(in), least_round_trip_, noise, present_round_trip_ms);
  if (rising_.add(negated(in), negated(out), least_round_trip_, noise, present_round_trip_ms) || fell)
    quiet_since_ = now;

  keeps_time_ = !falling_.in_doubt && !rising_.in_doubt && now > quiet_since_ + kForgetsAfterMs;
  if (keeps_time_) runaway_ = 0;
  for (const Trend& trend : {falling_, rising_}) {
    if (trend.moved_to.since > std::max(trend.moving_since + kRunsAwayAfterMs, now - kAgainWithinMs))
      allow_for(kDriftMargin * trend.drift);
  }
  return fell;
}

void DriftWatch::allow_for(double drift) {
  if (!keeps_time_) runaway_ = std::max(runaway_, drift);
}

double DriftWatch::fall_rate() const {
  const double doubted = falling_.in_doubt ? std::max(kUntriedDrift, kDriftMargin * falling_.drift) : 0;
  return std::max({to_seconds(ClockInterval::kClocksPart), doubted, runaway_});
}

}  // namespace tidemesh
