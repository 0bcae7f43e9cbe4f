#include "rate/queue_sensor.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "base/prefetch.h"

namespace tidemesh {
namespace {

constexpr size_t kMostSamples = 192;
constexpr Duration kMemory = 600ms;

// A reading takes at least this much evidence, unless all that is remembered falls short of it.
constexpr Duration kSpan = 60ms;
constexpr size_t kSamples = 8;
constexpr size_t kLinks = 4;
constexpr size_t kFewestSamples = 3;

// No link may outweigh the others by its traffic alone.
constexpr uint16_t kMostDatagramsPerSample = 16;
constexpr Duration kLossSpan = 200ms;
constexpr double kLossDatagrams = 200;
constexpr double kFewestLossDatagrams = 5;
constexpr double kLeastUnusualLoss = 0.06;
// Losses that come in runs of three spread 2.2 times as wide as independent ones.
constexpr double kLossDeviations = 8;
constexpr double kUsualLossDatagrams = 20'000;
constexpr Duration kNoQueue = 10ms;
// After a silence the first word may come in a new session, and the gap in the old one show a little later.
constexpr Duration kLossesShowWithin = 500ms;

// The jitter moves this far with its first sample, and then ever less, until it takes 300 to learn 6 ms.
constexpr Duration kFirstJitterStep = 2ms;
constexpr int kJitterStepShrinksBy = 100;

struct LeastDelay {
  Peer peer;
  Duration queued;
};

void note(std::vector<LeastDelay>& least, const DelaySample& sample) {
  const auto found = std::ranges::find(least, sample.peer, &LeastDelay::peer);
  if (found == least.end()) {
    least.push_back({sample.peer, sample.queued});
  } else {
    found->queued = std::min(found->queued, sample.queued);
  }
}

}  // namespace

void QueueSensor::add(const DelaySample& sample) {
  if (!samples_.empty()) {
    prefetch(samples_.front());
    prefetch(samples_.back());
  }
  if (links_.size() <= index(sample.peer)) links_.resize(index(sample.peer) + 1);
  Link& link = links_[index(sample.peer)];
  link.accepted = std::min(link.accepted, sample.queued);

  Sample kept{sample, link.sampled_at};
  kept.queued -= link.accepted;
  learn_jitter(kept.queued);
  // What was lost during a silence speaks of a cut or a pause, unless there is a queue to explain it.
  if (sample.at - link.sampled_at > kMemory) link.resumed_at = sample.at;
  const bool of_silence =
      sample.at == link.resumed_at || (sample.at < link.resumed_at + kLossesShowWithin && kept.arrived == 0);
  // A move or a short cut loses much at once, and then nothing. A full buffer goes on losing.
  const bool out_of_the_blue =
      !std::exchange(link.was_lossy, 8 * sample.lost > sample.arrived) && 2 * sample.lost >= sample.arrived;
  if ((of_silence || out_of_the_blue) && kept.queued < kNoQueue) kept.arrived = kept.lost = 0;
  link.sampled_at = sample.at;
  if (const int all = kept.arrived + kept.lost; all > kMostDatagramsPerSample) {
    kept.lost = static_cast<uint16_t>((kept.lost * kMostDatagramsPerSample + all / 2) / all);
    kept.arrived = kMostDatagramsPerSample - kept.lost;
  }
  // Slowly, so that loss which sending less does cure is cured long before it could come to seem usual.
  if (kept.queued < kNoQueue)
    usual_loss_ += (kept.lost - usual_loss_ * (kept.arrived + kept.lost)) / kUsualLossDatagrams;
  usual_loss_ = std::max(usual_loss_, kRandomLoss);

  // Its place is at the end or near it, and a binary search would touch what has long left the cache.
  const auto earlier = std::find_if(samples_.rbegin(), samples_.rend(),
                                    [&](const Sample& other) { return other.at <= kept.at; });
  samples_.insert(earlier.base(), kept);
  while (samples_.size() > kMostSamples || samples_.front().at < samples_.back().at - kMemory) {
    samples_.pop_front();
  }
}

void QueueSensor::learn_jitter(Duration queued) {
  const Duration difference = std::chrono::abs(queued - std::exchange(last_queued_, queued));
  jitter_samples_ = std::min(jitter_samples_ + 1, kJitterStepShrinksBy);
  const Duration step = kFirstJitterStep / jitter_samples_;
  jitter_ = std::clamp(difference, jitter_ - step, jitter_ + step);
}

std::optional<QueueReading> QueueSensor::read(Instant since) const {
  if (samples_.empty()) return std::nullopt;
  QueueReading reading{.from = samples_.back().at, .to = samples_.back().at};
  std::vector<LeastDelay> least;
  size_t used = 0;
  for (const DelaySample& sample : samples_ | std::views::reverse) {
    const bool enough = used >= kSamples && least.size() >= kLinks && reading.to - reading.from >= kSpan;
    // With few links, waiting for more of them would only reach back to before the queue formed.
    const bool plenty = used >= kSamples && reading.to - sample.at > 4 * kSpan;
    if (enough || plenty || sample.at < since) break;
    note(least, sample);
    reading.from = sample.at;
    ++used;
  }
  const bool crowded = used == kMostSamples;
  if (used < kFewestSamples || (reading.to - reading.from < kSpan && !crowded)) return std::nullopt;

  // Not the very least: a link that opened behind the queue takes the queue for its own length.
  const auto quartile = least.begin() + static_cast<ptrdiff_t>((least.size() - 1) / 4);
  std::ranges::nth_element(least, quartile, {}, &LeastDelay::queued);
  reading.queued = quartile->queued;
  const std::optional<double> loss = unusual_loss(std::min(reading.from, reading.to - kLossSpan), since);
  reading.loss = loss.value_or(0);
  reading.loss_is_known = loss.has_value();
  return reading;
}

std::optional<double> QueueSensor::unusual_loss(Instant from, Instant since) const {
  double all = 0;
  double lost = 0;
  for (const Sample& sample : samples_ | std::views::reverse) {
    if (sample.at < from && all >= kLossDatagrams) break;
    if (sample.counted_from < since) continue;
    all += sample.arrived + sample.lost;
    lost += sample.lost;
  }
  if (all < kFewestLossDatagrams) return std::nullopt;
  const double expected = usual_loss_ * all;
  const double excess = lost - expected;
  if (excess <=
      std::max(kLeastUnusualLoss * all + expected / 2, kLossDeviations * std::sqrt(expected + 0.25)))
    return 0;
  return excess / (all - expected);
}

void QueueSensor::doubt_accepted_delay() {
  for (Link& link : links_) link.accepted = {};
}

void QueueSensor::accept(const QueueReading& reading) {
  for (Link& link : links_) link.accepted += reading.queued;
  usual_loss_ += (1 - usual_loss_) * reading.loss;
  samples_.clear();
}

}  // namespace tidemesh
