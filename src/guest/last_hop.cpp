#include "guest/last_hop.h"

#include <utility>

namespace tidemesh::guest {
namespace {

constexpr Duration kPeriod = 1600ms;
// A queue that rises and falls within a period has level floors too, but is mostly further above them.
constexpr Duration kNear = 5ms;
// A transfer's queue is at its stillest on Cubic's plateau, where it moves as the cube of the time: by over
// this much among so many floors, on lines of up to 300 Mbit/s. So noisy floors only take longer.
constexpr size_t kFewestFloors = 5;
constexpr Duration kLeastMovement = 500us;
constexpr size_t kMostFloors = 10;
// Wall clocks that go only a little beyond what causality allows are taken to say all that it does.
constexpr Duration kWallTolerance = 10ms;
// A transfer that its window holds back keeps a queue that is perfectly level, but mostly longer than this.
constexpr Duration kLongestTrusted = 75ms;

}  // namespace

void LastHop::add(Instant now, const LineReport& report, const WallLeads& own) {
  if (report.least_rtt) add_round_trip(now, *report.least_rtt, own);
  for (const LineReport::Timing& timing : report.timings) probe_.add(timing);
  probe_.review(now);
}

void LastHop::add_round_trip(Instant now, Duration rtt, const WallLeads& own) {
  if (now >= period_ends_) {
    floors_.push_front(rtt_);
    const bool was_calm = near_less_far_ > 0 && now < period_ends_ + kPeriod;
    floors_.resize(was_calm ? std::min(floors_.size(), kMostFloors) : 0);
    is_level_ = are_floors_level();
    was_idle_ |= is_level_ && floors_.size() == kMostFloors;
    hear_witnesses(own);
    period_ends_ = now + kPeriod;
    near_less_far_ = 0;
  }
  // What passed for the base held a queue, or this is another path.
  if (rtt + kNear < base_) {
    floors_.clear();
    probe_ = {};
    since_ = now;
    is_level_ = was_idle_ = false;
  }
  base_ = std::min(base_, rtt);
  rtt_ = std::min(rtt_, rtt);
  near_less_far_ += rtt <= base_ + kNear ? 1 : -1;
}

bool LastHop::are_floors_level() const {
  Duration lowest = Duration::max();
  Duration highest{};
  size_t count = 0;
  for (const Duration floor : floors_) {
    lowest = std::min(lowest, floor);
    highest = std::max(highest, floor);
    const double length = static_cast<double>(count++) / (kFewestFloors - 1);
    if (length >= 1 && to_ms(highest - lowest) <= to_ms(kLeastMovement) * length * length * length)
      return true;
  }
  return false;
}

void LastHop::add_wall_reading(Instant now, Duration reading) {
  const Duration beyond = now.time_since_epoch() - reading;
  beyond_wall_ = std::min(beyond_wall_.value_or(beyond), beyond);
}

void LastHop::hear_witnesses(const WallLeads& own) {
  const Duration rtt = std::exchange(rtt_, Duration::max());
  const std::optional<Duration> beyond = std::exchange(beyond_wall_, std::nullopt);
  for (const std::optional<Duration>& lead : own) {
    if (!lead || !beyond || rtt == Duration::max()) continue;
    const Duration up = *beyond + *lead;
    if (up < -kWallTolerance || up - kWallTolerance > rtt) continue;
    witnessed_ = {std::min(witnessed_.up, up), std::min(witnessed_.down, rtt - up)};
  }
}

Ways LastHop::least(Duration doubt) const {
  // The wall clocks have had their say once a whole period is over.
  const bool has_idle_downlink = probe_.is_idle() && period_ends_ > since_ + kPeriod;
  const bool has_idle_uplink = (is_level_ || was_idle_) && base_ <= kLongestTrusted;
  const auto way = [&](Duration witnessed) { return std::max(std::min(base_ / 2, witnessed) - doubt, 0us); };
  return {has_idle_downlink ? way(witnessed_.up) : 0us, has_idle_uplink ? way(witnessed_.down) : 0us};
}

}  // namespace tidemesh::guest
