#include "mesh/floor_history.h"

#include <algorithm>
#include <utility>

namespace tidemesh {
namespace {

// Cubic's window is at its stillest on its plateau, where it moves by 0.1 t^3 packets in t seconds. From the
// first of this many periods to the last, that is 26 packets: 3 ms at 100 Mbit/s.
constexpr size_t kLevelPeriods = 5;
// A steeper line is more likely a window that grows by a packet for each round trip than a drifting clock.
constexpr Duration kMostSlope = FloorHistory::kPeriod / 2000;
constexpr Duration kLeastTolerance = 600us;  // a timing may ride on a full datagram: 0.5 ms at 20 Mbit/s

// A cut window takes at least 15 ms off a queue, which then spends two thirds of its time above this.
constexpr Duration kNear = 3ms;
constexpr int kJitterRange = 3;  // times its mean change
constexpr float kLeastNearShare = 0.6f;
constexpr int kMemory = 24;  // timings

}  // namespace

void FloorHistory::Series::add(Duration delay, bool near) {
  least = std::min(least, delay);
  near_share += (near - near_share) / kMemory;
}

Duration FloorHistory::Series::spread(size_t periods, Duration slope) const {
  Duration lowest = Duration::max();
  Duration highest = Duration::min();
  for (size_t i = 0; i < periods; ++i) {
    const Duration floor = floors[i] - slope * static_cast<int>(i);
    lowest = std::min(lowest, floor);
    highest = std::max(highest, floor);
  }
  return highest - lowest;
}

void FloorHistory::add_one_way(Way way, Duration apparent, Duration queued) {
  OneWay& own = ways_[index(way)];
  if (const Duration before = std::exchange(own.latest, apparent); before != Duration::max()) {
    own.changes += own.changes < kMemory;
    own.jitter += (std::chrono::abs(apparent - before) - own.jitter) / own.changes;
  }
  own.add(apparent, is_near(queued));
}

bool FloorHistory::add_round_trip(Instant now, Duration rtt, Duration base, Duration least_jitter) {
  base_ = base;
  least_jitter_ = least_jitter;
  const bool completed = now >= period_ends_;
  if (completed) {
    const bool unbroken = now < period_ends_ + kPeriod;  // nothing is known of a period with no timing
    periods_ = unbroken ? std::min(periods_ + 1, kPeriods) : 0;
    period_ends_ = (unbroken ? period_ends_ : now) + kPeriod;
    for (Series* series : std::initializer_list<Series*>{&round_trip_, &ways_[0], &ways_[1]}) {
      std::shift_right(series->floors.begin(), series->floors.end(), 1);
      series->floors.front() = std::exchange(series->least, Duration::max());
    }
  }
  round_trip_.add(rtt, is_near(rtt - base));
  return completed;
}

Duration FloorHistory::own_jitter() const {
  return ways_[0].changes < kMemory / 2 ? Duration::max() : std::min(ways_[0].jitter, ways_[1].jitter);
}

// A queue's rise and fall looks like jitter to a link that is seldom timed. So this goes by the quieter way,
// and by the quietest link, allowing for its luck.
Duration FloorHistory::jitter() const {
  return std::min({ways_[0].jitter, ways_[1].jitter, std::min<Duration>(least_jitter_, 1s) * 3 / 2});
}

bool FloorHistory::is_near(Duration excess) const { return excess <= kNear + kJitterRange * jitter(); }

bool FloorHistory::is_near_floor(Way way) const { return ways_[index(way)].near_share >= kLeastNearShare; }

// The least of a few timings is this uncertain.
Duration FloorHistory::tolerance() const { return kLeastTolerance + jitter() * 3 / 2; }

bool FloorHistory::is_steady() const {
  return periods_ >= kLevelPeriods && round_trip_.near_share >= kLeastNearShare &&
         round_trip_.spread(kLevelPeriods, {}) <= tolerance();
}

bool FloorHistory::shows_idle(Way way) const {
  if (is_steady() &&
      std::ranges::min(std::span{round_trip_.floors}.first(kLevelPeriods)) <= base_ + tolerance())
    return true;
  // One way alone also slopes as the clocks drift. A plateau lies eight times nearer to a sloping line than
  // to a level one, so this takes twice as long.
  if (periods_ < kPeriods || !is_near_floor(way)) return false;
  const OneWay& own = ways_[index(way)];
  const Duration slope = (own.floors.back() - own.floors.front()) / static_cast<int>(kPeriods - 1);
  return own.spread(kPeriods, std::clamp(slope, -kMostSlope, kMostSlope)) <= tolerance();
}

}  // namespace tidemesh
