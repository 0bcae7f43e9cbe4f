#include "mesh/last_mile.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr size_t kMaxSamples = 1024;
constexpr Duration kQueuePeriod = 100ms;
constexpr int kSamplesPerPeriod = 4;
// Links cannot tell a queue this short from jitter.
constexpr Duration kJitter = 1500us;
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

void LastMile::add_delay(Instant now, const DelaySample& sample, Duration unseen) {
  if (samples_.size() == kMaxSamples) samples_.pop_front();
  samples_.push_back(sample);

  Queue& queue = ways_[static_cast<size_t>(sample.direction)];
  queue.least = std::min(queue.least, std::max(sample.queued + unseen - kJitter, Duration{}));
  if (++queue.count >= kSamplesPerPeriod && now >= queue.since + kQueuePeriod) {
    queue = {.latest = queue.least, .since = now};
  }
}

std::optional<DelaySample> LastMile::poll_delay_sample() {
  if (samples_.empty()) return std::nullopt;
  const DelaySample sample = samples_.front();
  samples_.pop_front();
  return sample;
}

void LastMile::add_loss(DelaySample::Direction direction, const LossTally& tally) {
  losses_[static_cast<size_t>(direction)].add(tally, kLossMemory);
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
