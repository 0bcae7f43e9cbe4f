#include "control/recent_limits.h"

#include <algorithm>
#include <optional>

#include "base/smoothing.h"
#include "control/fair_rate.h"

namespace tidemesh {
namespace {

constexpr Duration kUsualMemory = 2500ms;

}  // namespace

void RecentLimits::add(Instant now, const Sample& sample) {
  if (!samples_.empty()) {
    const double weight = weight_of(now - at_, kUsualMemory);
    for (const Limit limit : {&Sample::own, &Sample::worst, &Sample::typical})
      usual_.*limit = usual_.*limit + (at_least(limit, kRound) - usual_.*limit) * weight;
  }
  at_ = now;
  samples_.emplace_back(now, sample);
  while (samples_.front().first < now - kKeptFor) samples_.pop_front();
}

double RecentLimits::step_up(Limit limit) const { return load_ratio(at_least(limit, kRound), usual_.*limit); }

double RecentLimits::lasting_fall(Limit limit) const {
  return load_ratio(over(limit, kKeptFor, kKeptFor / 2).min, at_most(limit, kKeptFor / 2 - kRound));
}

double RecentLimits::lasting_rise(Limit limit) const {
  return load_ratio(at_least(limit, kKeptFor / 2), over(limit, kKeptFor, kKeptFor / 2 + kRound).max);
}

double RecentLimits::earlier_spread(Limit limit) const {
  const RateRange range = over(limit, kKeptFor, 2 * kRound);
  return load_ratio(range.max, range.min);
}

// A time with no sample goes by the latest.
RateRange RecentLimits::over(Limit limit, Duration from_ago, Duration until_ago) const {
  std::optional<RateRange> range;
  for (const auto& [at, sample] : samples_) {
    if (at < at_ - from_ago || at > at_ - until_ago) continue;
    const Rate rate = sample.*limit;
    range = range ? RateRange{std::min(range->min, rate), std::max(range->max, rate)} : RateRange{rate, rate};
  }
  const Rate latest = samples_.back().second.*limit;
  return range.value_or(RateRange{latest, latest});
}

}  // namespace tidemesh
