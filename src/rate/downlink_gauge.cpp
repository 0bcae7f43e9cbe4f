#include "rate/downlink_gauge.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidemesh {
namespace {

// Key frames queue on any narrow link, but not this deep for this long.
constexpr Duration kQueueLimit = 30ms;
constexpr Duration kConfirmation = 400ms;
// Loss with no queue at all is mostly somebody else's: a move, or full buffers at the few that feed this
// node.
constexpr Duration kShallowestBuffer = 3ms;
constexpr Duration kConfirmationWithoutQueue = 2500ms;
constexpr Duration kFreshness = 1s;

constexpr double kUsualShare = 0.75;
constexpr double kTightening = 0.85;
constexpr double kLeastShare = 0.3;
// For subscriptions to end, and for the queue to show it.
constexpr Duration kEffect = 700ms;

// A train alone would fill the believed capacity for one window. Over a shorter one, jitter could fake a
// surge.
constexpr Duration kSurgeWindow = 24ms;
constexpr double kSurge = 1.25;
constexpr Duration kSurgesWithin = 1500ms;
constexpr Duration kProbation = 3s;
constexpr Duration kTrainInterval = 900ms;
constexpr Duration kSecondTrainAfter = 200ms;
constexpr double kFewestTrainDatagrams = 3;

constexpr Duration kFirstPatience = 15s;
constexpr Duration kLongestPatience = 240s;
constexpr double kTrialGrowthPerSecond = 0.1;
constexpr double kForgetAbove = 3;  // times what the link carried when it was last overrun

bool congested(const QueueReading& reading) { return reading.queued > kQueueLimit || reading.loss > 0; }

bool same_delay(const QueueReading& a, const QueueReading& b) {
  return std::chrono::abs(a.queued - b.queued) < a.queued / 5 + 3ms;
}

}  // namespace

void DownlinkGauge::on_received(Instant arrived, size_t bytes) { received_.add(arrived, bytes); }

void DownlinkGauge::on_sample(const DelaySample& sample) {
  (sample.direction == DelaySample::Direction::in ? inward_ : outward_).add(sample);
}

std::optional<ShortDownlink> DownlinkGauge::shortage() const {
  if (!capacity_) return std::nullopt;
  return ShortDownlink{*capacity_, *capacity_ * share_};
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
  const bool queued = reading.queued > kShallowestBuffer;
  if (now - congested_since_ < (queued ? kConfirmation : kConfirmationWithoutQueue)) return;
  congested_since_ = kNever;

  // A slower last mile delays both directions alike, and shedding would not shorten it.
  const auto outward = outward_.read(now - kFreshness);
  if (reading.loss == 0 && outward && same_delay(reading, *outward)) {
    inward_.accept(reading);
    outward_.accept(*outward);
    return;
  }
  // Back where it was, so soon: whatever suggested that there was more was wrong, and is trusted less.
  const bool no_better = received_.rate(now - kConfirmation, now) < overrun_at_ * kSurge;
  const bool fooled = no_better && (capacity_ ? now >= try_at_ : now - surged_at_ < kProbation);
  patience_ = fooled ? std::min(2 * patience_, kLongestPatience) : kFirstPatience;
  trust_surges_at_ = fooled && !capacity_ ? now + patience_ : now;
  episode_ = Episode{.capacity_before = capacity_};
  share_ = kUsualShare;
  cut(now, reading);
}

void DownlinkGauge::cut(Instant now, const QueueReading& reading) {
  capacity_ = received_.rate(now - kConfirmation, now);
  episode_->symptom = reading;
  episode_->cut_at = now;
  try_at_ = now + patience_;
  overrun_at_ = *capacity_;
}

void DownlinkGauge::follow_up(Instant now, const QueueReading& reading) {
  if (!congested(reading)) {
    // A long queue sets off repair, so draining it takes less than the link can bear. But if the queue has
    // come back once, the lower share stays.
    if (!episode_->capacity_before) share_ = kUsualShare;
    return episode_.reset();
  }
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
  if (reading.queued < before.queued - kQueueLimit) {
    // The cut is working. Measuring a link that has begun to idle would make its next burst look like growth.
    episode_->symptom = reading;
    episode_->cut_at = now;
    return;
  }
  if (!less_arrives) share_ = std::max(kLeastShare, share_ * kTightening);
  cut(now, reading);
}

size_t DownlinkGauge::poll_train(Instant now) {
  if (!capacity_ || episode_ || now < train_at_) return 0;
  // A train on a very slow link holds it for longer, and so comes less often.
  const double datagrams = capacity_->bytes_in(kSurgeWindow) / kMaxDatagramBytes;
  const double stretch = std::clamp(kFewestTrainDatagrams / datagrams, 1.0, 2.0);
  train_at_ = now + from_ms(to_ms(kTrainInterval) * stretch);
  return static_cast<size_t>(std::ceil(std::max(datagrams, kFewestTrainDatagrams)));
}

// Nothing can arrive faster than the link carries it. So two surges beyond the believed capacity show that
// the link has changed, and it is taken for ample again. Short of that, the gauge tries a little more from
// time to time, ever more rarely.
void DownlinkGauge::look_for_room(Instant now) {
  double peak_bytes = 0;
  for (Instant end = now; end > std::max(updated_at_, now - kFreshness); end -= kSurgeWindow / 8) {
    peak_bytes = std::max(peak_bytes, received_.between(end - kSurgeWindow, end) - kMaxDatagramBytes);
  }
  if (now >= trust_surges_at_ && Rate::of(peak_bytes, kSurgeWindow) > *capacity_ * kSurge) {
    if (now - std::exchange(surged_at_, now) < kSurgesWithin) return capacity_.reset();
    train_at_ = now + kSecondTrainAfter;
  } else if (now >= try_at_) {
    capacity_ =
        *capacity_ * (1 + kTrialGrowthPerSecond * to_seconds(std::min(now - updated_at_, kFreshness)));
    if (*capacity_ > overrun_at_ * kForgetAbove) capacity_.reset();
  }
}

}  // namespace tidemesh
