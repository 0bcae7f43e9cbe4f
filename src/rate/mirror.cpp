#include "rate/mirror.h"

#include <algorithm>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

constexpr double kAlikeWithin = 0.15;  // beyond twice the jitter

}  // namespace

void Mirror::add(const DelaySample& sample) {
  if (links_.size() <= index(sample.peer)) links_.resize(index(sample.peer) + 1);
  Link& link = links_[index(sample.peer)];
  if (sample.direction == DelaySample::Direction::in) {
    link.latest_in = sample.queued;
  } else {
    link.set_out_at = sample.at;
    link.out = sample.queued;
    link.back = link.latest_in;
  }
}

bool Mirror::is_alike_both_ways(const QueueReading& reading, Duration jitter) const {
  int alike = 0, unlike = 0;
  for (const Link& link : links_) {
    if (link.set_out_at < reading.from || link.out < reading.queued / 2) continue;
    const double beyond_jitter_ms = to_ms(std::chrono::abs(link.out - link.back) - 2 * jitter);
    ++(beyond_jitter_ms <= kAlikeWithin * to_ms(std::max(link.out, link.back)) ? alike : unlike);
  }
  return alike > 2 * unlike;
}

Duration Mirror::delay_back(Instant since) const {
  std::vector<Duration> delays;
  for (const Link& link : links_) {
    if (link.set_out_at >= since) delays.push_back(link.back);
  }
  return median(std::move(delays)).value_or(Duration{});
}

}  // namespace tidemesh
