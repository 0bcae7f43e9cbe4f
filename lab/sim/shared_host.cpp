#include "sim/shared_host.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace tidemesh::lab {
namespace {

// As deep as a line's usual buffer.
constexpr Duration kLongestQueue = 100ms;

}  // namespace

SharedHost::SharedHost(const Scenario& scenario)
    : spec_(*scenario.hosts),
      warmup_(scenario.warmup),
      seconds_(std::chrono::ceil<std::chrono::seconds>(scenario.duration).count()) {}

void SharedHost::set_speed(PeerIndex peer, double speed) {
  speeds_[peer] = speed;
  speed_ = std::ranges::min(std::views::values(speeds_));
}

Duration SharedHost::compute(Duration now, Duration work) {
  const Duration done = spec_.cores ? serve(cores_busy_until_, now, work / *spec_.cores) : now;
  HostSecond& second = second_at(now);
  second.busy_cores += to_seconds(work);
  second.core_wait = std::max(second.core_wait, done - now);
  return done;
}

std::optional<Duration> SharedHost::forward(Duration now) {
  HostSecond& second = second_at(now);
  if (forwarder_busy_until_ > now + kLongestQueue) {
    ++second.dropped;
    return std::nullopt;
  }
  const Duration passed = spec_.pps ? serve(forwarder_busy_until_, now, 1s / *spec_.pps) : now;
  ++second.datagrams;
  second.late += passed - now > HostSecond::kLateAfter;
  waits_.add(passed - now);
  return passed;
}

Duration SharedHost::serve(Fine& busy_until, Duration now, Fine takes) const {
  busy_until = std::max<Fine>(busy_until, now) + takes / speed_;
  return std::chrono::ceil<Duration>(busy_until);
}

HostSecond& SharedHost::second_at(Duration now) {
  return seconds_[std::min<size_t>(now / 1s, seconds_.size() - 1)];
}

HostLog SharedHost::log(std::string name) const {
  HostUsage usage{.peers = peers_,
                  .cores = static_cast<uint32_t>(std::ceil(spec_.cores.value_or(0))),
                  .lag = waits_.near_worst().value_or(0s)};
  for (const HostSecond& second : seconds_) {
    usage.delivered += second.datagrams;
    usage.dropped += second.dropped;
  }
  const auto scored = std::span{seconds_}.subspan(warmup_ / 1s);
  for (const HostSecond& second : scored)
    usage.busy_cores += second.busy_cores / static_cast<double>(scored.size());
  return {.name = std::move(name), .usage = usage, .seconds = seconds_};
}

}  // namespace tidemesh::lab
