#include "rate/uplink_gauge.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

constexpr Rate kModestStart = Rate::from_kbps(3000);
constexpr Rate kLeastCap = Rate::from_kbps(16);
constexpr Rate kLeast = Rate::from_kbps(100);
constexpr Rate kMostWithoutCap = Rate::from_kbps(100'000);

constexpr double kUsableShare = 0.96;
// A queue's first few samples may overstate its service rate by a tenth. Trains, which cannot, make up the
// rest.
constexpr double kTrustedShare = 0.91;
// With no cap, the user has not offered the whole link.
constexpr double kSpareShare = 0.7;
// A train understates, so one that proves this much of the cap restores it.
constexpr double kNearCap = 0.85;

// A smaller shrink is found in time by the queue that it causes, and a scout might err by that much.
constexpr double kScoutedShare = 0.7;
constexpr Duration kScoutedWithin = 700ms;  // as long as it waits for a train

// Longer than a train, so that the gauge is not alarmed by its own probing.
constexpr Duration kQueueLimit = 14ms;
// A full buffer shows some queue, and a policer goes on dropping. Loss in runs does neither.
constexpr Duration kShallowestBuffer = 5ms;
constexpr Duration kConfirmationWithoutQueue = 1s;
// Whatever joins a long queue arrives too late anyway, so the quickest drain wastes least.
constexpr double kDrainShare = 0.25;
// Subscriptions must get out meanwhile. At 25 kbit/s, one full datagram held them up for 0.4 s.
constexpr Rate kLeastPace = Rate::from_kbps(80);
constexpr Duration kDrainMargin = 20ms;
constexpr Duration kLongestQueue = 600ms;
constexpr Duration kFollowUpPatience = 1500ms;
// A host that stalls as it sends looks like a queue, and on an idle link like one that is served very slowly.
// So a link that carries less than this share is cut below it only if the queue outlasts one cut.
constexpr double kIdleShare = 0.2;
// But a stall's delay never grows. A queue that does is real: the link may have shrunk unseen, long ago.
constexpr double kFallingBehind = 0.8;  // served, as a share of sent
// One can look fruitless by chance, and to take a real queue for the path's own length is the worse mistake.
constexpr int kFruitlessCuts = 2;
// Behind a shallow buffer, loss this heavy looks much the same after a cut that did not go deep enough.
constexpr double kHeavyLoss = 0.25;

// Two samples closer than this say more about jitter than about the link.
constexpr Duration kShortestBaseline = 25ms;
constexpr size_t kMostPairs = 64;

bool alike(double a, double b, double tolerance) { return std::abs(a - b) <= tolerance * std::max(a, b); }

}  // namespace

UplinkGauge::UplinkGauge(std::optional<Rate> cap, uint64_t seed) : prober_(seed), scout_(scramble(seed)) {
  set_cap(cap);
}

void UplinkGauge::set_cap(std::optional<Rate> cap) {
  if (cap) cap = std::max(*cap, kLeastCap);
  if (!cap && !measured_) measured_ = std::min(cap_.value_or(kModestStart), kModestStart);
  // A new cap is news about the link, and is believed like the first.
  if (cap && cap != cap_) {
    measured_.reset();
    episode_.reset();
  }
  cap_ = cap;
}

void UplinkGauge::on_sent(Instant now, size_t bytes) { sent_.add(now, bytes); }

void UplinkGauge::on_sample(const DelaySample& sample) {
  mirror_.add(sample);
  if (sample.direction == DelaySample::Direction::in || scout_.on_sample(sample)) return;
  outward_.add(sample);
  prober_.on_sample(sample);
}

Rate UplinkGauge::believed() const { return measured_ ? *measured_ : *cap_; }

Rate UplinkGauge::capacity() const {
  if (!cap_) return *measured_ * kSpareShare;
  return measured_ ? std::min(*cap_, *measured_ * kUsableShare) : *cap_;
}

Rate UplinkGauge::pace(Instant now) const {
  if (!episode_ || now >= episode_->drained_at) return capacity();
  return std::min(capacity(), std::max(believed() * kDrainShare, kLeastPace));
}

size_t UplinkGauge::poll_train(Instant now) {
  const bool room_above = measured_ && *measured_ < cap_.value_or(kMostWithoutCap);
  // A datagram that left at this same instant, ahead of the train, would be taken for its tail.
  const bool first = sent_.last_at() < now - Train::kStampError;
  if (!first || episode_ || prober_.under_way()) return 0;
  if (const size_t datagrams = scout_.poll_train(now, believed(), sent_)) return datagrams;
  return room_above && !scout_.under_way() ? prober_.poll_train(now, *measured_) : 0;
}

void UplinkGauge::update(Instant now) {
  if (episode_) return follow_up(now);
  const bool busy = sent_.rate(now - 1s, now) > capacity() * 0.4;
  if (const auto proof = prober_.poll_proof(now, believed(), busy, cap_.has_value())) raise(*proof);
  const Rate enough = measured_ ? capacity() : *cap_ * kScoutedShare;
  if (const auto shrunk = scout_.poll_shrink(now, enough, outward_.jitter())) lower(now, *shrunk);
  watch(now);
}

bool UplinkGauge::congested(const QueueReading& reading) const {
  // On a slow link, a single datagram is a long queue.
  const Duration unavoidable = believed().time_for(1.5 * kMaxDatagramBytes);
  return reading.queued > std::max(kQueueLimit, unavoidable) + 2 * outward_.jitter() || reading.loss > 0;
}

void UplinkGauge::watch(Instant now) {
  const auto reading = outward_.read(std::max(calm_since_, now - ByteLog::kMemory));
  if (!reading) return;
  congested_since_ = congested(*reading) ? std::min(congested_since_, now) : kNever;
  const bool queued = reading->queued > kShallowestBuffer + 2 * outward_.jitter();
  if (now - congested_since_ < (queued ? Duration{} : kConfirmationWithoutQueue)) return;
  congested_since_ = kNever;
  if (reading->loss == 0 && mirror_.is_alike_both_ways(*reading, outward_.jitter())) {
    return outward_.accept(*reading);
  }
  episode_ = Episode{.measured_before = measured_};
  cut(now, *reading);
}

void UplinkGauge::cut(Instant now, const QueueReading& reading) {
  const Rate sent = sent_.rate(reading.from, reading.to);
  const Rate served = service_rate(reading.from, reading.to).value_or(sent);
  guessed_ = episode_->fruitless_cuts > 0 || (episode_->still_full && !reading.loss_is_known);
  // Behind a full buffer the delay is flat, and says only that the link carries less than was sent.
  const Rate at_most = believed() * (guessed_ ? 0.3 : 0.95);
  const Rate idle = believed() * kIdleShare;
  const bool growing = sent > kLeast && served < sent * kFallingBehind;
  const bool was_idle = sent_.rate(now - 1s, now) < idle;
  const bool may_be_a_stall = episode_->cuts++ == 0 && was_idle && !growing;
  const Rate at_least = may_be_a_stall ? std::max(kLeast, idle) : kLeast;
  measured_ = std::max(at_least, std::min(served * (kTrustedShare * (1 - reading.loss)), at_most));
  overrun_at_ = *measured_;
  // A full buffer looks just like a longer path until its losses show.
  if (reading.loss > 0) outward_.doubt_accepted_delay();

  // The reading is old by now, and what was sent since has joined the queue, unless that was already full.
  // A link that shrank unseen has no grace, so there it makes up for all that was sent during the reading
  // too.
  const Instant since = was_idle ? reading.from : reading.to;
  const Duration growth = measured_->time_for(sent_.between(since, now)) - (now - since);
  const Duration queued = reading.queued + (reading.loss > 0 ? Duration{} : growth);
  episode_->symptom = reading;
  episode_->drained_at = now + from_ms(to_ms(std::clamp(queued + kDrainMargin, kDrainMargin, kLongestQueue)) /
                                       (1 - kDrainShare));
  prober_.on_congestion(now, episode_->drained_at);
  scout_.rest(now);
}

// Sending less cures congestion. What it leaves unchanged was something else.
void UplinkGauge::follow_up(Instant now) {
  auto reading = outward_.read(episode_->drained_at);
  // It takes many more datagrams to show that loss has gone than that a queue has.
  const bool only_loss = episode_->symptom.queued <= kQueueLimit;
  const bool clear = reading && (congested(*reading) || !only_loss);
  if (!clear && now < episode_->drained_at + kFollowUpPatience) return;
  calm_since_ = episode_->drained_at;
  if (reading && congested(*reading)) {
    const QueueReading& before = episode_->symptom;
    // Where nearly all is lost, so are the reports that would say so.
    if (!reading->loss_is_known && before.queued > kQueueLimit) reading->loss = before.loss;
    const bool same_delay = std::chrono::abs(reading->queued - before.queued) < before.queued / 8 + 3ms;
    const bool same_loss = alike(reading->loss, before.loss, 0.4);
    const bool full_buffer = reading->loss > 0 && reading->queued > kQueueLimit;
    episode_->still_full = same_delay && full_buffer;
    episode_->fruitless_cuts = same_delay && same_loss && !full_buffer ? episode_->fruitless_cuts + 1 : 0;
    const bool light_loss = only_loss && reading->loss < kHeavyLoss;
    if (episode_->fruitless_cuts < (light_loss ? 1 : kFruitlessCuts)) return cut(now, *reading);
    outward_.accept(*reading);
    measured_ = episode_->measured_before;
    guessed_ = false;
    overrun_at_ = {};
  }
  episode_.reset();
}

void UplinkGauge::lower(Instant now, Rate scouted) {
  // Then the trains were slow because the path has just grown longer.
  if (mirror_.delay_back(now - kScoutedWithin) > kShallowestBuffer + 3 * outward_.jitter()) return;
  measured_ = overrun_at_ = std::max(kLeast, scouted * kTrustedShare);
  calm_since_ = now;
  prober_.on_congestion(now, now);
}

void UplinkGauge::raise(Rate proven) {
  // A guess that left no queue may still be a hair too high, so the first train takes over from a little
  // lower.
  if (std::exchange(guessed_, false) && measured_) measured_ = *measured_ * kTrustedShare;
  if (!measured_ || proven <= *measured_) return;
  measured_ = std::min(proven, cap_.value_or(kMostWithoutCap));
  if (cap_ && proven > *cap_ * kNearCap && proven * kNearCap > overrun_at_) measured_.reset();
}

// While a queue stands, the bytes between two datagrams leave it in the time between their departures.
// The median over many pairs sets aside those that met a second queue further on.
std::optional<Rate> UplinkGauge::service_rate(Instant from, Instant to) const {
  std::vector<DelaySample> queued;
  std::ranges::copy_if(outward_.samples(), std::back_inserter(queued), [&](const DelaySample& sample) {
    return sample.at >= from && sample.at <= to && sample.queued > kQueueLimit / 2;
  });
  std::vector<Rate> rates;
  const size_t half = (queued.size() + 1) / 2;
  for (size_t i = 0; i + half < queued.size() && rates.size() < kMostPairs; ++i) {
    const DelaySample& first = queued[i];
    const DelaySample& second = queued[i + half];
    const Duration apart = (second.at + second.queued) - (first.at + first.queued);
    if (apart >= kShortestBaseline) rates.push_back(Rate::of(sent_.between(first.at, second.at), apart));
  }
  return median(std::move(rates));
}

}  // namespace tidemesh
