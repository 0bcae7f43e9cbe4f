#include "mesh/last_mile.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr size_t kMaxSamples = 1024;
constexpr Duration kShortestPeriod = 100ms;
constexpr Duration kLongestPeriod = 1s;
constexpr Duration kQueueRemembered = 3s;
constexpr Duration kIdleLinkAwaited = 2s;  // by when it has been timed, or is down
constexpr int kSamplesPerPeriod = 4;
constexpr Duration kFirstTimings = 50ms;  // that a new link takes to make a few
constexpr Duration kMostNoise = 4ms;      // 5 ms of jitter looked like a queue of 2.1 to a new link

constexpr Duration kPassingBurst = 30ms;  // a key frame on a slow downlink
constexpr Duration kLongestQueue = 500ms;

// A last mile that loses more than this may be full. Where much of what comes is junk, less is suspect.
constexpr float kMostLoss = 0.2f;
constexpr float kMostLossInAFlood = 0.04f;
constexpr float kLossesByLuck = 3;
constexpr float kRecentLossMemory = 400;
constexpr float kFloodShare = 0.25f;
constexpr float kJunkMemory = 32;

constexpr float kLossMemory = 8000;
constexpr float kWeightOfMean = 200;
constexpr float kLossesOfMean = 20;
// Assumed until something has been measured: unprotected frames cost more than needless parity.
constexpr float kFirstLoss = 0.02f;

}  // namespace

void LossTally::add(const LossTally& more, float memory) {
  const float kept = memory / (memory + more.expected);
  expected = expected * kept + more.expected;
  lost = lost * kept + more.lost;
  runs = runs * kept + more.runs;
}

void LastMile::add_sample(const DelaySample& sample) {
  if (samples_.size() == kMaxSamples) samples_.pop_front();
  samples_.push_back(sample);
}

void LastMile::add_queue(Instant now, Instant link_opened, bool shown_idle, const DelaySample& sample) {
  Queue& queue = ways_[static_cast<size_t>(sample.direction)];
  if (shown_idle) {
    queue.idle_link_heard_at = now;
    queue.empty_at = std::max(queue.empty_at, link_opened);
  } else if (now < queue.idle_link_heard_at + kIdleLinkAwaited) {
    return;
  } else {
    hidden_queue_.set_watched(sample.direction, false);
  }
  // With no link that has seen it empty, the eldest will have to do: a node's first opens before it has sent
  // much.
  if (now > queue.heard_at + kQueueRemembered) {
    disturbed_at_ = now;
    queue.eldest_opened = std::min(queue.eldest_opened, link_opened);
    if (may_be_overflowing(sample.direction)) return;
    queue.empty_at = std::max(queue.empty_at, std::exchange(queue.eldest_opened, kNever));
    queue.heard_at = now;
  }
  if (link_opened > queue.empty_at) return;
  queue.heard_at = now;
  if (queues(now, kLongAgo) >= kLeastQueue) disturbed_at_ = now;
  if (sample.queued <= 0ms) queue.empty_at = std::max(queue.empty_at, sample.at - kFirstTimings);
  queue.least = std::min(queue.least, std::max(sample.queued, Duration{}));
  if (now < queue.since + (++queue.count >= kSamplesPerPeriod ? kShortestPeriod : kLongestPeriod)) return;
  queue.latest = std::exchange(queue.least, Duration::max());
  queue.since = now;
  queue.count = 0;
}

// If it was the last that had seen the last mile empty, waiting for word from one would cost a node that has
// just started or resumed 3 s of all its frames. Only a queue is worth that wait, as it may drain meanwhile.
void LastMile::on_link_closed(Instant eldest_opened) {
  for (Queue& queue : ways_) {
    if (eldest_opened <= queue.empty_at || queue.latest >= kMostNoise) continue;
    queue.heard_at = queue.idle_link_heard_at = kLongAgo;
    queue.eldest_opened = eldest_opened;
  }
}

// A queue that stands still is a full one, and shows by what it drops, even if others have filled it.
bool LastMile::may_be_overflowing(DelaySample::Direction direction) const {
  const LossTally& losses = ways_[static_cast<size_t>(direction)].recent_losses;
  const bool flooded = direction == DelaySample::Direction::in && junk_share_ > kFloodShare;
  return losses.lost + kLossesByLuck > (flooded ? kMostLossInAFlood : kMostLoss) * losses.expected;
}

void LastMile::add_arrival(Instant arrived, size_t bytes) {
  busy_.add(arrived, bytes);
  use_.add(arrived, bytes);
  inflow_.add(arrived, bytes + kIpv4UdpBytes);
  junk_share_ -= junk_share_ / kJunkMemory;
}

void LastMile::add_junk() { junk_share_ += 1 / kJunkMemory; }

Duration LastMile::queues(Instant now, Instant link_opened) const {
  Duration total{};
  for (const Queue& queue : ways_) {
    const Duration seen = now < queue.since + kQueueRemembered ? queue.latest : 0ms;
    const bool watched = now <= queue.heard_at + kQueueRemembered;
    total += std::max(seen, link_opened <= queue.empty_at ? 0ms : watched ? kLeastQueue : kUnknownQueue);
  }
  // Links that opened behind a queue see none, and a node that started behind one has no others.
  const Duration busy = busy_.length(now);
  return busy < kPassingBurst ? total : std::max(total, std::min(busy, kLongestQueue));
}

// A buffer that a flood keeps full can pass a probe, and its floors are level.
bool LastMile::is_clear(Instant now, Instant link_opened, DelaySample::Direction direction) const {
  const Queue& queue = ways_[static_cast<size_t>(direction)];
  const bool is_busy = direction == DelaySample::Direction::in && busy_.length(now) >= kPassingBurst;
  return link_opened <= queue.empty_at && !is_busy && !may_be_overflowing(direction) &&
         hidden_queue_.is_clear(now, direction);
}

std::optional<DelaySample> LastMile::poll_delay_sample() {
  if (samples_.empty()) return std::nullopt;
  const DelaySample sample = samples_.front();
  samples_.pop_front();
  return sample;
}

void LastMile::add_loss(DelaySample::Direction direction, const LossTally& tally) {
  losses_[static_cast<size_t>(direction)].add(tally, kLossMemory);
  ways_[static_cast<size_t>(direction)].recent_losses.add(tally, kRecentLossMemory);
}

float LastMile::loss_of(DelaySample::Direction direction, const LossTally& link) const {
  const LossTally& all = losses_[static_cast<size_t>(direction)];
  const float mean = (all.lost + kFirstLoss * kWeightOfMean) / (all.expected + kWeightOfMean);
  return (link.lost + mean * kWeightOfMean) / (link.expected + kWeightOfMean);
}

float LastMile::persistence_of(const LossTally& link) const {
  return (link.lost - link.runs + loss_persistence() * kLossesOfMean) / (link.lost + kLossesOfMean);
}

float LastMile::loss_persistence() const {
  constexpr float kWeightOfIndependence = 5;
  constexpr auto kIn = DelaySample::Direction::in;
  const LossTally& all = losses_[static_cast<size_t>(kIn)];
  return (all.lost - all.runs + loss_of(kIn, {}) * kWeightOfIndependence) /
         (all.lost + kWeightOfIndependence);
}

}  // namespace tidemesh
