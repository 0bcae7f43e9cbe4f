#include "estimate/queue_monitor.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

constexpr Duration kMemory = 1s;  // longer than an idle link goes between samples
constexpr size_t kMostSamples = 512;
constexpr size_t kEnoughSamples = 8;
constexpr size_t kEnoughLinks = 4;
constexpr size_t kFewestSamples = 3;
constexpr size_t kMostPairs = 32;

// No link may outweigh the others by its traffic alone.
constexpr float kMostDatagramsPerSample = 16;
constexpr Duration kNoQueue = 10ms;
constexpr double kEnoughDatagrams = 200;
constexpr double kLeastExcessLoss = 0.06;
// Losses that come in runs of three spread 2.2 times as wide as independent ones.
constexpr double kLossDeviations = 8;
// Beside so much usual loss, an excess shows only in all the samples, and as a share of what used to arrive.
constexpr double kHighUsualLoss = 0.2;
constexpr double kLeastShareOfArrivals = 0.2;
// So many that loss which sending less does cure is cured long before it could come to seem usual.
constexpr double kUsualLossDatagrams = 20'000;

// The jitter moves this far with its first sample, and then ever less.
constexpr Duration kFirstJitterStep = 2ms;
constexpr int kJitterSamples = 100;

}  // namespace

void QueueMonitor::add(const DelaySample& sample) {
  if (links_.size() <= index(sample.peer)) {
    links_.resize(index(sample.peer) + 1);
    least_.resize(links_.size(), Duration::max());
  }
  Link& link = links_[index(sample.peer)];
  const Instant at = sample.at;
  const bool burst =
      bursts_.between(std::max(std::exchange(link.sampled_at, at), at - kMemory) - 1ms, at) > 0;
  // A move or a short cut loses much at once, and then nothing. A full buffer has a queue, or goes on losing.
  const bool outage = !std::exchange(link.was_lossy, sample.lost > 0) && sample.queued < kNoQueue &&
                      2 * sample.lost > sample.arrived + 2;
  const auto all = static_cast<float>(sample.arrived + sample.lost);
  const float weight = outage || burst ? 0 : kMostDatagramsPerSample / std::max(all, kMostDatagramsPerSample);
  const Sample kept{at, sample.queued, sample.peer, all * weight, sample.lost * weight};
  usual_loss_ += (kept.lost - usual_loss_ * kept.datagrams) / kUsualLossDatagrams;
  usual_loss_ = std::max(usual_loss_, kLeastUsualLoss);

  jitter_samples_ = std::min(jitter_samples_ + 1, kJitterSamples);
  const Duration step = kFirstJitterStep / jitter_samples_;
  const Duration change = std::chrono::abs(sample.queued - std::exchange(last_queued_, sample.queued));
  jitter_ = std::clamp(change, jitter_ - step, jitter_ + step);

  // Its place is at the end or near it, and a binary search would touch what has long left the cache.
  const auto earlier =
      std::find_if(samples_.rbegin(), samples_.rend(), [&](const Sample& other) { return other.at <= at; });
  samples_.insert(earlier.base(), kept);
  while (samples_.size() > kMostSamples || samples_.front().at < samples_.back().at - kMemory) {
    samples_.pop_front();
  }
}

std::optional<QueueReading> QueueMonitor::read(Instant now) const {
  if (samples_.size() < kFewestSamples || samples_.back().at + samples_.back().queued < now - kMemory) {
    return std::nullopt;
  }
  QueueReading reading{.from = samples_.back().at, .to = samples_.back().at, .noise = 2 * jitter_};
  size_t enough_links = 0;
  for (auto link = links_.begin(); link != links_.end() && enough_links < kEnoughLinks; ++link) {
    enough_links += link->sampled_at >= samples_.front().at;
  }
  std::vector<Peer> links;
  size_t first = samples_.size();
  while (first > 0 && (reading.to - reading.from < span_ || links.size() < enough_links ||
                       samples_.size() - first < kEnoughSamples)) {
    const Sample& sample = samples_[--first];
    Duration& least = least_[index(sample.peer)];
    if (least == Duration::max()) links.push_back(sample.peer);
    least = std::min(least, sample.queued);
    reading.from = sample.at;
  }
  std::vector<Duration> delays;
  delays.reserve(links.size());
  for (const Peer peer : links) delays.push_back(std::exchange(least_[index(peer)], Duration::max()));
  if (reading.to - reading.from < span_ && samples_.size() < kMostSamples) return std::nullopt;

  // Not the very least: a link that opened behind the queue takes the queue for its own length.
  const auto quartile = delays.begin() + (std::ssize(delays) - 1) / 4;
  std::ranges::nth_element(delays, quartile);
  reading.queued = *quartile;
  if (reading.queued > reading.noise) reading.growth = growth(first, reading.queued);
  return reading;
}

// The median slope between samples half a reading apart, which sets aside those that met a second queue.
double QueueMonitor::growth(size_t first, Duration at_least) const {
  std::vector<const Sample*> queued;
  for (const Sample& sample : samples_ | std::views::drop(first)) {
    if (sample.queued >= at_least) queued.push_back(&sample);
  }
  std::vector<double> slopes;
  const size_t half = (queued.size() + 1) / 2;
  for (size_t i = 0; i + half < queued.size(); i += divide_up(half, kMostPairs)) {
    const Sample& a = *queued[i];
    const Sample& b = *queued[i + half];
    if (b.at - a.at >= span_ / 4) slopes.push_back(to_ms(b.queued - a.queued) / to_ms(b.at - a.at));
  }
  // Datagrams that were all held up at one moment met a stall, whose delay falls as fast as time passes.
  return median(std::move(slopes)).value_or(-1);
}

double QueueMonitor::excess_loss(Instant since) const {
  const bool high = usual_loss_ > kHighUsualLoss;
  double all = 0, lost = 0;
  for (const Sample& sample : samples_ | std::views::reverse) {
    const bool enough = !high && all >= kEnoughDatagrams && sample.at < samples_.back().at - span_;
    if (sample.at < since || enough) break;
    all += sample.datagrams;
    lost += sample.lost;
  }
  const double expected = usual_loss_ * all;
  const double excess = lost - expected;
  const double drift = std::min(expected / 2, (all - expected) * kLeastShareOfArrivals);
  const double variance = expected * (high ? 1 - usual_loss_ : 1) + 0.25;
  const double by_chance = std::max(kLeastExcessLoss * all + drift, kLossDeviations * std::sqrt(variance));
  return excess > by_chance ? excess / (all - expected) : 0;
}

}  // namespace tidemesh
