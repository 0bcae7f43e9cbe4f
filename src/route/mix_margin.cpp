#include "route/mix_margin.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidemesh {
namespace {

constexpr double kLeast = 2;
constexpr double kMost = 10;
// A late processor misses frames that no mix could save, and mixes make it later.
constexpr double kMostWhenLate = 3.5;
constexpr double kPerMiss = 0.1;
// The share of misses at which the least margin holds still. It grows with the margin, so that where mixes
// are scarce they go to those who miss most.
constexpr double kMissAllowance = 0.0007;
constexpr double kAllowancePower = 1.5;

// Many misses at once are an outage or a queue, and no mix would have helped. Heeding those of a real call's
// first seconds doubled its mixes for a minute.
constexpr int kMostMissesAtOnce = 2;
constexpr double kOutageShare = 0.12;
constexpr Duration kOutageEchoes = 1000ms;

}  // namespace

MixMargin::MixMargin() : deviations_(kLeast) {}

void MixMargin::review(Instant now, double cpu_pressure) {
  const int frames = std::exchange(frames_, 0);
  const int missed = std::exchange(missed_, 0);
  if (missed > std::max<double>(kMostMissesAtOnce, kOutageShare * frames)) outage_at_ = now;
  const int heeded = now - outage_at_ < kOutageEchoes ? 0 : std::min(missed, kMostMissesAtOnce);
  const double allowed = frames * kMissAllowance * std::pow(deviations_ / kLeast, kAllowancePower);
  deviations_ = std::clamp(deviations_ + kPerMiss * (heeded - allowed), kLeast,
                           std::lerp(kMost, kMostWhenLate, cpu_pressure));
}

}  // namespace tidemesh
