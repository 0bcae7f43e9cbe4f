#include "mesh/floor_history.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidemesh {
namespace {

// Cubic's window is at its stillest on its plateau, where it moves by 0.1 t^3 packets in t seconds.
constexpr double kPlateauPackets = 0.1;
constexpr Duration kShortestPacket = 80us;  // a full one at 150 Mbit/s
constexpr double kClearlyBeyond = 1.5;
// A steeper line is more likely a window that grows by a packet for each round trip than a drifting clock.
constexpr Duration kMostSlope = FloorHistory::kPeriod / 2000;
constexpr Duration kLeastTolerance = 600us;  // a timing may ride on a full datagram: 0.5 ms at 20 Mbit/s

// A cut window takes at least 15 ms off a queue, which then spends two thirds of its time above this.
constexpr Duration kNear = 3ms;
constexpr int kJitterRange = 3;  // times its mean change
constexpr float kLeastNearShare = 0.6f;
constexpr size_t kFewTimings = 3;  // as many as an idle link has in a period
constexpr int kMemory = 24;        // timings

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
    for (Series* series : std::initializer_list<Series*>{&round_trip_, &first_few_, &ways_[0], &ways_[1]}) {
      std::shift_right(series->floors.begin(), series->floors.end(), 1);
      series->floors.front() = std::exchange(series->least, Duration::max());
    }
  }
  round_trip_.add(rtt, is_near(rtt - base));
  timings_ = completed ? 1 : timings_ + 1;
  if (timings_ <= kFewTimings) first_few_.add(rtt, true);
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

// The least of a few timings is uncertain by about as much as the jitter, and each link's by its own luck.
Duration FloorHistory::resolution(Duration jitter, size_t links) {
  return kLeastTolerance + from_ms(1.5 * to_ms(jitter) / std::sqrt(std::max<size_t>(links, 1)));
}

size_t FloorHistory::periods_to_resolve(Duration resolution) {
  const double packets = kClearlyBeyond * to_ms(resolution) / to_ms(kShortestPacket);
  const double between = std::ceil(std::cbrt(packets / kPlateauPackets) / to_seconds(kPeriod));
  return std::clamp(static_cast<size_t>(between) + 1, kLeastLevelPeriods, kPeriods / 2);
}

bool FloorHistory::is_mostly_queued() const { return round_trip_.near_share < kLeastNearShare; }

bool FloorHistory::is_steady(size_t periods) const {
  return periods_ >= periods && round_trip_.near_share >= kLeastNearShare &&
         round_trip_.spread(periods, {}) <= resolution(jitter(), 1);
}

bool FloorHistory::is_round_trip_level(size_t periods) const {
  return is_steady(periods) &&
         std::ranges::min(std::span{round_trip_.floors}.first(periods)) <= base_ + resolution(jitter(), 1);
}

// One way alone also slopes as the clocks drift.
bool FloorHistory::is_one_way_level(Way way, size_t periods) const {
  if (periods_ < periods || !is_near_floor(way)) return false;
  const OneWay& own = ways_[index(way)];
  const Duration slope = (own.floors[periods - 1] - own.floors.front()) / static_cast<int>(periods - 1);
  return own.spread(periods, std::clamp(slope, -kMostSlope, kMostSlope)) <= resolution(jitter(), 1);
}

// A plateau lies eight times nearer to a sloping line than to a level one, so one way takes twice as long.
bool FloorHistory::shows_idle(Way way, size_t periods) const {
  return is_round_trip_level(periods) || is_one_way_level(way, 2 * periods);
}

FloorHistory::Vote FloorHistory::vote(Way way, size_t periods) const {
  if (periods_ + 1 < periods) return {};
  const Vote::Kind if_level = shows_idle(way, periods) ? Vote::idle : Vote::level_so_far;
  const Duration most_rise = kNear + kJitterRange * jitter();  // more is a burst
  if (const size_t known = std::min(periods_, periods); is_round_trip_level(known))
    return {if_level,
            std::clamp(first_few_.floors.front() - first_few_.floors[known - 1], -most_rise, most_rise)};
  return {periods_ + 1 >= 2 * periods && is_one_way_level(way, std::min(periods_, 2 * periods))
              ? if_level
              : Vote::queued,
          {}};
}

}  // namespace tidemesh
