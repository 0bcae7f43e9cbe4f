#include "rate/downlink_gauge.h"

#include <algorithm>
#include <utility>

namespace tidemesh {
namespace {

// Key frames queue on any narrow link, but not this deep for this long.
constexpr Duration kQueueLimit = 30ms;
constexpr Duration kConfirmation = 400ms;
constexpr Duration kFreshness = 1s;

constexpr double kUsualShare = 0.75;
constexpr double kTightening = 0.85;
constexpr double kLeastShare = 0.3;
// For subscriptions to end, and for the queue to show it.
constexpr Duration kEffect = 700ms;

// Over a shorter time, jitter alone could crowd this much together.
constexpr Duration kSurgeWindow = 40ms;
constexpr double kSurge = 1.25;
constexpr int kSurgesForProof = 3;

constexpr Duration kFirstPatience = 15s;
constexpr Duration kLongestPatience = 240s;
constexpr double kTrialGrowthPerSecond = 0.2;
// A capacity that the traffic has left this far behind no longer limits anything.
constexpr double kForgetAbove = 4;
constexpr Rate kLeastForgotten = Rate::from_kbps(10'000);

bool congested(const QueueReading& reading) { return reading.queued > kQueueLimit || reading.loss > 0; }

bool same_delay(const QueueReading& a, const QueueReading& b) {
  return std::chrono::abs(a.queued - b.queued) < a.queued / 5 + 3ms;
}

}  // namespace

void DownlinkGauge::on_received(Instant arrived, size_t bytes) { received_.add(arrived, bytes); }

void DownlinkGauge::on_sample(const DelaySample& sample) {
  (sample.direction == DelaySample::Direction::in ? inward_ : outward_).add(sample);
}

std::optional<Rate> DownlinkGauge::allowance() const {
  if (!capacity_) return std::nullopt;
  return *capacity_ * share_;
}

void DownlinkGauge::update(Instant now) {
  if (const auto reading = inward_.read(now - kFreshness)) {
    episode_ ? follow_up(now, *reading) : watch(now, *reading);
  }
  if (capacity_ && !episode_ && congested_since_ == kNever) look_for_room(now);
  updated_at_ = now;
}

void DownlinkGauge::watch(Instant now, const QueueReading& reading) {
  congested_since_ = congested(reading) ? std::min(congested_since_, now) : kNever;
  if (now - congested_since_ < kConfirmation) return;
  congested_since_ = kNever;

  // A slower last mile delays both directions alike, and shedding would not shorten it.
  const auto outward = outward_.read(now - kFreshness);
  if (reading.loss == 0 && outward && same_delay(reading, *outward)) {
    inward_.accept(reading);
    outward_.accept(*outward);
    return;
  }
  const bool trial_failed = capacity_ && now >= try_at_;
  patience_ = trial_failed ? std::min(2 * patience_, kLongestPatience) : kFirstPatience;
  episode_ = Episode{.capacity_before = capacity_};
  share_ = kUsualShare;
  cut(now, reading);
}

void DownlinkGauge::cut(Instant now, const QueueReading& reading) {
  capacity_ = received_.rate(now - kConfirmation, now);
  episode_->symptom = reading;
  episode_->cut_at = now;
  try_at_ = now + patience_;
  surges_ = 0;
}

void DownlinkGauge::follow_up(Instant now, const QueueReading& reading) {
  if (!congested(reading)) return episode_.reset();
  if (now - episode_->cut_at < kEffect) return;

  const QueueReading& before = episode_->symptom;
  const bool less_arrives = received_.rate(now - kConfirmation, now) < *capacity_ * 0.9;
  const bool full_buffer = reading.loss > 0 && reading.queued > kQueueLimit / 3;
  if (less_arrives && same_delay(before, reading) && !full_buffer) {
    // The link has time to spare, so what is left is no queue.
    inward_.accept(reading);
    capacity_ = episode_->capacity_before;
    return episode_.reset();
  }
  const bool draining = reading.queued < before.queued - kQueueLimit;
  if (!draining && !less_arrives) share_ = std::max(kLeastShare, share_ * kTightening);
  cut(now, reading);
}

// Traffic comes in bursts, and a burst cannot arrive faster than the link carries it. So a few such
// surges show that the link has grown, at no risk. Without that sign, the gauge tries for more ever more
// rarely.
void DownlinkGauge::look_for_room(Instant now) {
  Rate peak;
  for (Instant end = now; end > std::max(updated_at_, now - kFreshness); end -= kSurgeWindow / 4) {
    peak = std::max(peak,
                    Rate::of(std::max(0.0, received_.between(end - kSurgeWindow, end) - 1500), kSurgeWindow));
  }
  if (peak > *capacity_ * kSurge && ++surges_ == kSurgesForProof) {
    capacity_ = *capacity_ * kSurge;
    try_at_ = now;
    surges_ = 0;
  } else if (now >= try_at_) {
    capacity_ =
        *capacity_ * (1 + kTrialGrowthPerSecond * to_seconds(std::min(now - updated_at_, kFreshness)));
  }
  if (*capacity_ > std::max(kLeastForgotten, received_.rate(now - kFreshness, now) * kForgetAbove))
    capacity_.reset();
}

}  // namespace tidemesh
