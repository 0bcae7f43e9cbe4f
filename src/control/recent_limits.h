#pragma once

#include <deque>

#include "base/rate.h"

namespace tidemesh {

// A camera's limits over the last few seconds. See RateLimit for what each is.
class RecentLimits {
 public:
  struct Sample {
    Rate own, worst, typical;
  };
  using Limit = Rate Sample::*;

  static constexpr Duration kKeptFor = 5s;

  RecentLimits(Rate start, Instant now) : at_(now), usual_{start, start, start} {}

  void add(Instant now, const Sample& sample);

  // What one limit has not been under, or over, in the time just past.
  Rate at_least(Limit limit, Duration time) const { return over(limit, time, 0s).min; }
  Rate at_most(Limit limit, Duration time) const { return over(limit, time, 0s).max; }
  // How many times its usual load it has just come to allow. A limit that only creeps stays near 1.
  double step_up(Limit limit) const;
  // How many times less load it allows in the second half of the time kept than in the first.
  double lasting_fall(Limit limit) const;
  // And how many times more.
  double lasting_rise(Limit limit) const;
  // How far apart its highest and its lowest were before the last two rounds.
  double earlier_spread(Limit limit) const;

  // One round of reports.
  static constexpr Duration kRound = 600ms;

 private:
  RateRange over(Limit limit, Duration from_ago, Duration until_ago) const;

  Instant at_;
  std::deque<std::pair<Instant, Sample>> samples_;
  Sample usual_;  // their average over a few seconds, before the latest
};

}  // namespace tidemesh
