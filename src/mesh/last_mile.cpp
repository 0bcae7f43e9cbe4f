#include "mesh/last_mile.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr size_t kMaxSamples = 1024;
constexpr Duration kShortestPeriod = 100ms;
constexpr Duration kLongestPeriod = 1s;
constexpr Duration kQueueRemembered = 3s;
constexpr int kSamplesPerPeriod = 4;
constexpr Duration kFirstTimings = 50ms;  // that a new link takes to make a few

constexpr Duration kPassingBurst = 30ms;  // a key frame on a slow downlink
constexpr Duration kLongestQueue = 500ms;
constexpr Duration kFloodBreak = 500ms;
constexpr uint32_t kFloodDatagrams = 10;
constexpr float kOverflowLoss = 0.04f;
constexpr float kRecentLossMemory = 200;
constexpr float kFullQueueLoses = 0.2f;
constexpr float kLossesByLuck = 3;
constexpr float kLossMemory = 8000;
constexpr float kWeightOfMean = 200;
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
  if (sample.direction == DelaySample::Direction::in)
    strain_.add(sample.at, sample.queued, busy_.length(sample.at));
  if (samples_.size() == kMaxSamples) samples_.pop_front();
  samples_.push_back(sample);
}

// With no link that has seen it empty, the eldest will have to do: a node's first opens before it has sent
// much. But a queue that stands still is a full one, which shows by what it drops, even if others have filled
// it.
void LastMile::Queue::trust_eldest(Instant now, Instant link_opened) {
  eldest_opened = std::min(eldest_opened, link_opened);
  if (recent_losses.lost + kLossesByLuck > kFullQueueLoses * recent_losses.expected) return;
  empty_at = std::max(empty_at, std::exchange(eldest_opened, kNever));
  heard_at = now;
}

void LastMile::add_queue(Instant now, Instant link_opened, const DelaySample& sample) {
  Queue& queue = ways_[static_cast<size_t>(sample.direction)];
  if (now > queue.heard_at + kQueueRemembered) queue.trust_eldest(now, link_opened);
  if (link_opened > queue.empty_at) return;
  queue.heard_at = now;
  if (sample.queued <= 0ms) queue.empty_at = std::max(queue.empty_at, sample.at - kFirstTimings);
  queue.least = std::min(queue.least, std::max(sample.queued, Duration{}));
  if (now < queue.since + (++queue.count >= kSamplesPerPeriod ? kShortestPeriod : kLongestPeriod)) return;
  queue.latest = std::exchange(queue.least, Duration::max());
  queue.since = now;
  queue.count = 0;
}

void LastMile::add_junk(Instant now) {
  if (now > std::max(junk_at_, started_at_) + kFloodBreak) return;
  junk_at_ = now;
  junk_since_start_ += junk_since_start_ < kFloodDatagrams;
}

// A flood that is older than the node may have filled its downlink before any link could notice. It is given
// the benefit of no doubt until enough datagrams have come to show that none are being dropped.
bool LastMile::may_be_flooded_unseen(Instant now) const {
  if (junk_since_start_ < kFloodDatagrams || now > junk_at_ + kFloodBreak) return false;
  const LossTally& in = losses_[static_cast<size_t>(DelaySample::Direction::in)];
  return in.expected < kWeightOfMean || in.lost > kOverflowLoss * in.expected;
}

Duration LastMile::queues(Instant now, Instant link_opened) const {
  if (may_be_flooded_unseen(now)) return kLongestQueue;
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

float LastMile::loss_persistence() const {
  constexpr float kWeightOfIndependence = 5;
  constexpr auto kIn = DelaySample::Direction::in;
  const LossTally& all = losses_[static_cast<size_t>(kIn)];
  return (all.lost - all.runs + loss_of(kIn, {}) * kWeightOfIndependence) /
         (all.lost + kWeightOfIndependence);
}

}  // namespace tidemesh
