#include "estimate/line_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/datagram.h"

namespace tidemesh {
namespace {

// No belief is surer than this, so that it goes on following the line.
constexpr double kLeastError = 0.02;
constexpr double kErrorOfACut = 0.1;
constexpr double kSurprise = 3;  // standard errors

// On a slow line it takes longer to see enough datagrams to tell which way a queue is going.
constexpr double kSpanBytes = 40'000;
constexpr Duration kLongestSpan = 250ms;
// A queue that falls this fast is what a stall or a burst has left behind.
constexpr double kFalling = -0.1;
constexpr int kBacklogLasts = 6;  // times its length, on a line that is 85% full
// A full buffer shows some queue, and a policer goes on dropping. An outage or a run of losses does neither.
constexpr int kShallowBuffer = 3;  // times less than the limit
constexpr Duration kLossLasts = 1s;
// A transfer that fills a buffer costs others a few per cent. More means that the line itself is too small.
constexpr double kHeavyLoss = 0.25;
constexpr Duration kLongestQueue = 600ms;
constexpr Duration kPatience = 1500ms;  // for samples from the end of a drain
// Two delays are the same within this share, beyond the jitter.
constexpr double kAlike = 0.15;
constexpr Duration kFlat = 2ms;
constexpr Duration kFlatFor = 1s;
// With a transfer's backoff, rates stayed cut for over 10 s after a shock. With 1 s, a start never got the
// lull in which clocks are proven.
constexpr Duration kCommonQueueCounts = 2500ms;
// Random loss takes the same share at any rate. A share that improves by this much was a full buffer's.
constexpr double kLessLoss = 1.4;

bool agree(const RateSample& a, const RateSample& b) {
  return std::abs(std::log(a.rate / b.rate)) <
         kSurprise * std::hypot(std::max(a.error, kLeastError), std::max(b.error, kLeastError));
}

bool is_less(double loss, double than) { return 1 - loss > (1 - than) * kLessLoss; }

bool is_flat(const QueueReading& reading, Duration earlier) {
  return std::chrono::abs(reading.queued - earlier) <= kFlat + reading.noise;
}

RateSample merged(const RateSample& a, const RateSample& b) {
  const double a_variance = std::pow(std::max(a.error, kLeastError), 2);
  const double gain = a_variance / (a_variance + std::pow(std::max(b.error, kLeastError), 2));
  return {a.rate * std::pow(b.rate / a.rate, gain),
          std::max(std::sqrt(a_variance * (1 - gain)), kLeastError)};
}

}  // namespace

void LineEstimator::on_sample(const DelaySample& sample) {
  (sample.direction == config_.direction ? monitor_ : reverse_).add(sample);
}

void LineEstimator::assume(Rate rate) {
  belief_ = {rate};
  guessed_ = false;
  surprise_.reset();
  drain_.reset();
}

void LineEstimator::guess(Rate rate) {
  assume(rate);
  guessed_ = true;
}

void LineEstimator::expect_queue(Instant at, Duration length) {
  backlog_ = std::max(length, at < backlog_until_ ? backlog_ : 0ms);
  backlog_until_ = std::max(backlog_until_, at + kBacklogLasts * length);
}

bool LineEstimator::is_only_cut() const { return belief_.error == kErrorOfACut; }

bool LineEstimator::is_in_doubt(Instant now) const {
  return drain_ || (is_only_cut() && now < drained_at_ + kPatience);
}

void LineEstimator::adopt(Rate rate) {
  assume(rate);
  belief_.error = kLeastError;
}

Rate LineEstimator::rate() const {
  return belief_.rate * (1 / (1 + 2 * std::max(belief_.error - kLeastError, 0.0)));
}

LineEstimator::Event LineEstimator::update(Instant now, Rate most) {
  const Duration for_datagrams = std::min(settled_rate().time_for(kSpanBytes), kLongestSpan);
  monitor_.set_span(std::max(config_.span, for_datagrams));
  std::optional<QueueReading> reading = monitor_.read(now);
  if (reading) {
    // A path keeps its length, so what has shortened was something else, or is over.
    if (to_ms(reading->queued + reading->noise) < to_ms(base_) * (1 - kAlike)) base_ = {};
    queue_ = reading->queued = std::max(reading->queued - base_, Duration{});
  }
  if (drain_) return follow_drain(now, reading);
  return reading && reading->from >= drained_at_ ? watch(now, *reading, most) : Event::none;
}

Rate LineEstimator::settled_rate() const { return (drain_ ? before_cut_ : belief_).rate; }

// On a slow line, a single datagram is a long queue.
Duration LineEstimator::limit(const QueueReading& reading) const {
  return std::max(config_.queue_limit, settled_rate().time_for(1.5 * kMaxDatagramBytes)) + reading.noise;
}

bool LineEstimator::has_some_queue(const QueueReading& reading) const {
  const Duration unavoidable = belief_.rate.time_for(kMaxDatagramBytes) + reading.noise;
  return reading.queued > std::min(unavoidable + config_.queue_limit / kShallowBuffer, limit(reading));
}

// What arrives has been delivered. Of what is sent, some was lost and some has only lengthened the queue.
Rate LineEstimator::delivered(Instant now, const QueueReading& reading, double loss) const {
  if (config_.direction == DelaySample::Direction::in) return passed_.rate(now - config_.span, now);
  return passed_.rate(reading.from, reading.to) * ((1 - loss) / (1 + std::max(reading.growth, kFalling)));
}

LineEstimator::Event LineEstimator::watch(Instant now, QueueReading reading, Rate most) {
  const double loss = monitor_.excess_loss(drained_at_);
  const bool lossy = loss > (is_shared(now) ? kHeavyLoss : 0);
  if (lossy) lossy_at_ = now;
  // The reports of a full line come in bursts, and the lulls between them must not start the wait again.
  const bool lull = now < lossy_at_ + (is_shared(now) ? kLossLasts : kLossLasts / 2);
  lossy_since_ = lossy ? std::min(lossy_since_, now) : lull ? lossy_since_ : kNever;
  const bool lasting_loss = lossy && now - lossy_since_ >= kLossLasts;
  // A full buffer looks just like a longer path until its losses show.
  if (loss >= kHeavyLoss) reading.queued += std::exchange(base_, {});
  // One bad moment shows in the samples for as long as they are kept, so loss alone must outlast that.
  // But a figure that nothing has borne out gets no benefit of that doubt.
  const bool unproven = (is_only_cut() || (guessed_ && !is_measured())) && loss >= kHeavyLoss;
  const bool overflowing = loss > 0 && (has_some_queue(reading) ||
                                        now - lossy_since_ >= (unproven ? kLossLasts / 4 : 2 * kLossLasts));
  const bool standing = reading.queued > limit(reading);
  // A transfer's queue is never still. A delay that has not moved since it appeared is a longer path.
  if (step_ && (loss > 0 || !is_flat(reading, *step_))) step_.reset();
  if (step_ && now >= drained_at_ + kFlatFor) {
    base_ += *std::exchange(step_, std::nullopt);
    shared_until_ = kLongAgo;
    return Event::none;
  }
  if (!standing && !overflowing) return Event::none;

  if (is_shared(now) && !lasting_loss) {
    go_on_sharing(now);
    return Event::none;
  }
  if (reading.growth < kFalling) expect_queue(reading.to, reading.queued);
  const bool expected =
      reading.from < backlog_until_ && reading.queued < backlog_ + limit(reading) && loss == 0;
  if (reading.growth < kFalling || expected) return Event::none;
  if (delivered(now, reading, loss) > most) return Event::excused;
  // A longer path delays both directions alike, which two queues seldom do.
  const std::optional<QueueReading> back = loss == 0 ? reverse_.read(now) : std::nullopt;
  const Duration delay = base_ + reading.queued;
  if (back && to_ms(std::chrono::abs(back->queued - delay) - reading.noise) < kAlike * to_ms(delay)) {
    base_ = delay;
    return Event::none;
  }
  // A cut that no probe has yet borne out is nothing to go back to.
  if (!is_in_doubt(now)) before_cut_ = belief_;
  drain_ = Drain{};
  cut_for_queue_ = has_some_queue(reading);
  return cut(now, reading, loss);
}

LineEstimator::Event LineEstimator::cut(Instant now, const QueueReading& reading, double loss) {
  const bool out = config_.direction == DelaySample::Direction::out;
  // A probe that found less is borne out by this.
  const Rate most = out && is_disputed() ? surprise_->rate : belief_.rate;
  // Loss is counted in datagrams, and small ones slip into a shallow buffer that large ones find full.
  const bool shallow =
      out && reading.queued <= limit(reading) && loss >= kHeavyLoss &&
      delivered(now, reading, loss).time_for(kMaxDatagramBytes) > config_.queue_limit / kShallowBuffer;
  belief_ = {std::max(std::min(delivered(now, reading, loss) * (shallow ? 1 - loss : 1), most), kSlowest),
             out ? kErrorOfACut : kLeastError};
  surprise_.reset();
  changed_at_ = now;
  // The reading is old by now, and the queue has grown since. At half the rate it takes twice its length.
  const Duration grown = from_ms(to_ms(now - reading.to) * std::max(reading.growth, 0.0));
  drain_->queued = reading.queued;
  drain_->only_loss = reading.queued <= limit(reading);
  drain_->loss = loss;
  drain_->worst_loss = std::max(drain_->worst_loss, loss);
  if (loss >= kHeavyLoss) drain_->datagram_takes = belief_.rate.time_for(kMaxDatagramBytes) + reading.noise;
  drain_->cut_at = now;
  drain_->empty_by = now + config_.response + 2 * std::min(reading.queued + grown, kLongestQueue);
  return Event::cut;
}

LineEstimator::Event LineEstimator::follow_drain(Instant now, const std::optional<QueueReading>& reading) {
  const bool fresh = reading && reading->to - monitor_.span() / 2 >= drain_->empty_by;
  const bool overdue = now >= drain_->empty_by + kPatience;
  if (!fresh && overdue) return end_drain(now, Verdict::own);
  if (!reading) return Event::none;

  // It takes many more datagrams to show that loss has gone than that a queue has.
  if (drain_->only_loss) {
    const double loss = monitor_.excess_loss(drain_->cut_at + config_.response);
    if (loss == 0) return overdue ? end_drain(now, Verdict::own) : Event::none;
    if (reading->queued > limit(*reading)) return cut(now, *reading, loss);
    if (now < drain_->empty_by + kLossLasts) return Event::none;
    return weigh_loss(now, *reading, loss);
  }

  if (!has_some_queue(*reading)) return end_drain(now, Verdict::own);
  const double loss = monitor_.excess_loss(drain_->cut_at);
  drain_->loss = std::max(drain_->loss, loss);
  if (!fresh || (reading->growth < kFalling && !overdue)) return Event::none;
  const bool load_fell = passed_.rate(reading->from, reading->to) < belief_.rate * (1 - kErrorOfACut);
  // Losses are reported late, so those that led to the cut still count.
  if (drain_->loss >= kHeavyLoss || !load_fell) return cut(now, *reading, loss);
  // On a line that has shrunk to a trickle, one datagram takes as long as a queue did.
  if (reading->queued < drain_->datagram_takes) return end_drain(now, Verdict::own);
  // Sending less has not helped.
  share(now);
  step_ = is_flat(*reading, drain_->queued) ? std::optional{drain_->queued} : std::nullopt;
  return end_drain(now, Verdict::other);
}

// Some loss has outlasted a cut.
LineEstimator::Event LineEstimator::weigh_loss(Instant now, const QueueReading& reading, double loss) {
  if (is_less(loss, drain_->loss)) return cut(now, reading, loss);
  // A bad link loses both ways alike, which a full buffer does not. But a guess is nothing to go back to.
  const double both_ways = std::min(loss, reverse_.excess_loss(drain_->cut_at));
  if (both_ways >= kHeavyLoss && !is_less(both_ways, loss) && (before_cut_.error > 0 || !guessed_)) {
    monitor_.accept_loss(both_ways);
    return end_drain(now, Verdict::other);
  }
  // Small datagrams slip into a buffer that large ones find full, so the first cut can fall far short.
  if ((loss >= kHeavyLoss || cut_for_queue_) && !std::exchange(drain_->cut_twice, true))
    return cut(now, reading, loss);
  monitor_.accept_loss(loss);
  // Later loss might not show that verdict wrong, so after a heavy one only a probe restores the estimate.
  return end_drain(now, std::max(loss, drain_->worst_loss) < kHeavyLoss ? Verdict::other : Verdict::own);
}

LineEstimator::Event LineEstimator::end_drain(Instant now, Verdict verdict) {
  if (verdict == Verdict::own) {
    shared_until_ = std::min(shared_until_, now);
    surprise_ = before_cut_;
  }
  if (verdict == Verdict::other) belief_ = before_cut_;
  drain_.reset();
  drained_at_ = now;
  lossy_since_ = kNever;
  return Event::none;
}

void LineEstimator::share(Instant now) {
  now < shared_until_ + 2 * shared_for_.wait() ? shared_for_.lengthen() : shared_for_.reset();
  go_on_sharing(now);
}

void LineEstimator::go_on_sharing(Instant now) {
  shared_until_ = now + (others_late_ ? kCommonQueueCounts : shared_for_.wait());
}

bool LineEstimator::on_probe(Instant now, RateSample sample) {
  sample.error = std::max(sample.error, kLeastError);
  const std::optional<RateSample> earlier = std::exchange(surprise_, std::nullopt);
  if (is_measured() && agree(sample, belief_)) {
    belief_ = merged(belief_, sample);
    return true;
  }
  // Real traffic has borne this one out already.
  if (belief_.error == kErrorOfACut && sample.rate < belief_.rate) {
    belief_ = sample;
    return true;
  }
  // A slow host or Wi-Fi gives another figure each time. Two that are both higher bear out the lower one.
  const bool both_higher =
      earlier && belief_.error != kErrorOfACut && std::min(sample.rate, earlier->rate) > belief_.rate;
  if (!earlier || !(agree(sample, *earlier) || both_higher)) {
    surprise_ = sample;
    return false;
  }
  const bool was_in_doubt = is_in_doubt(now);
  belief_ = agree(sample, *earlier) ? merged(*earlier, sample)
                                    : std::ranges::min(sample, *earlier, {}, &RateSample::rate);
  changed_at_ = now;
  // The line is what it was, and this node keeps within that, so the queue was another's after all.
  if (was_in_doubt && cut_for_queue_ && agree(belief_, before_cut_)) share(now);
  return true;
}

}  // namespace tidemesh
