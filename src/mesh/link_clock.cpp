#include "mesh/link_clock.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/ramp.h"
#include "mesh/last_mile.h"

namespace tidemesh {
namespace {

constexpr double kRoundingMs = 0.2;
// One or two timings may both have been held up, by a stalled sender say, and so prove only their bounds.
constexpr uint32_t kTimingsToTrust = 3;
// A few more have still not found the least delay under the jitter. The allowance for that is this many times
// the jitter, divided by the number of timings.
constexpr double kJitterAllowance = 9;
// While bounds are short-lived the base needs luck both ways at once, which comes only as the square root.
constexpr double kPairAllowance = 2.2;
// A few timings that agree may all have met the same queue: this much, over the cube of their number.
constexpr double kFirstQueueMs = 300;
// While the drift is in doubt old timings are worth little, and under heavy jitter the new ones are too few.
constexpr double kHeavyJitterMs = 2.5;
constexpr double kHeavyJitterAllowance = 0.1;
constexpr double kDriftInDoubt = 300e-6;
// Both ends must tell of empty last miles for this long, since news of a queue lags behind it.
constexpr Duration kCalmToVouch = 250ms;
constexpr Duration kYouth = 2s;  // by then, at least the size of a queue is known
// While there are queues the floor is seldom seen, and may move unnoticed. A share of them allows for that.
constexpr double kUnrestAllowance = 0.125;
constexpr double kMostUnrestMs = 3;
constexpr double kJitterMemory = 16;
// Changes smaller than this are taken for jitter.
constexpr double kStepMs = 1.5;
constexpr double kLeastDriftError = 15e-6;
constexpr double kDriftWanderPerMs = 2e-9;
constexpr double kDriftMargin = 1.25;
constexpr Duration kShortestDriftSpan = 2s;
constexpr Duration kLongestMarkSpacing = 30s;

// What is known of a queue is the least of several timings, so it errs low.
constexpr double kQueueMargin = 1.5;
// A downlink that has been busy for this long without a break is full, and explains any rise in delay.
constexpr Duration kFullLastMile = 300ms;
constexpr Duration kFullRemembered = 2s;
constexpr Duration kFallSettles = 1500ms;
constexpr Duration kFallLastsIfMetWithin = 1s;
constexpr Duration kRelearning = 5s;
// Of uncertainty that no queue explains. At twice this, the clock's tests missed their limits three times as
// often over 24 seeds.
constexpr double kRelearnAboveMs = 0.75;
constexpr Duration kReviewEvery = 1200ms;
// While neither end has a queue, the base forgets a low that the link no longer reaches, by this share a
// review.
constexpr double kBaseCreep = 0.05;
constexpr int kTimingsPerReview = 3;
constexpr int kLopsidedReviewsToRestart = 8;

bool are_alike_rises(double a_ms, double b_ms, double noise_ms) {
  const double rise_ms = std::min(a_ms, b_ms);
  return rise_ms > noise_ms && std::abs(a_ms - b_ms) < noise_ms + rise_ms / 10;
}

}  // namespace

Duration LinkClock::add(Instant now, Way way, Instant at, Duration apparent, Duration queues) {
  // What a link that is about to be vouched for has heard of must not fade before then.
  if (vouched_ || queues >= LastMile::kLeastQueue) unrest_ms_ /= 1 + to_seconds(abs(now - aged_to_));
  age(now);
  Bound& bound = ways_[static_cast<size_t>(way)];
  const double apparent_ms = to_ms(apparent) + loosening(way) * to_ms(now - at);
  tighten(bound, apparent_ms);
  if (ready() && gap_ms() < -kStepMs) {  // impossible, unless a clock has jumped: a host was suspended
    *this = {};
    relearn_until_ = now + kRelearning;
    return add(now, way, at, apparent, queues);
  }

  const double queued_ms = apparent_ms - bound.least_ms;
  if (queued_ms < kStepMs + jitter_ms_) bound.unqueued_at = at;
  note_queues(now, queues);
  if (queued_ms < 2 * kStepMs + fall_ms_ / 5) bound.met_at = now;
  update_jitter(bound, apparent_ms);
  bound.period = {std::min(bound.period.least_ms, queued_ms), bound.period.sum_ms + queued_ms,
                  bound.period.count + 1};
  if (ready()) {
    update_base(now);
    settle_fall(now);
    update_drift(now);
    notice_step(now);
    review(now, kQueueMargin * to_ms(queues));
  }
  return from_ms(queued_ms);
}

void LinkClock::note_queues(Instant now, Duration queues) {
  if (queues >= kFullLastMile) full_at_ = now;
  unrest_ms_ = std::max(unrest_ms_, to_ms(queues));
  const bool calm = queues < LastMile::kLeastQueue && !was_lately_full(now);
  calm_since_ = calm ? std::min(calm_since_, now) : kNever;
  if (vouched_ || !calm || now - calm_since_ < kCalmToVouch) return;
  if (std::min(ways_[0].unqueued_at, ways_[1].unqueued_at) < calm_since_) return;
  vouched_ = true;
  unrest_ms_ = 0;
}

bool LinkClock::was_lately_full(Instant now) const { return now < full_at_ + kFullRemembered; }

bool LinkClock::has_lengthened() const { return raised_ms_ >= kStepMs; }

Duration LinkClock::holds_for() const {
  return std::clamp<Duration>(from_ms(kRoundingMs / (std::abs(drift_) + drift_error_)), 100ms, 400ms);
}

ClockOffset LinkClock::offset(Instant now) const {
  const Instant until = now + holds_for();
  const double lone = std::max(ways_[0].lone_ms, ways_[1].lone_ms) - std::max(gap_ms() - base_ms_, 0.0);
  const double fall = std::max({fall_ms_ > 0 ? fall_ms_ + kStepMs : 0, lone - jitter_ms_, 0.0}) / 2;
  const double ageing = drift_error_ * to_ms(until - aged_to_) + std::abs(drift_) * to_ms(until - now) / 2;
  // However little is known, the truth lies between the bounds.
  const double error =
      std::min(error_ms(gap_ms()) + caution_ms() + fall, std::max(gap_ms(), 0.0) / 2 + kRoundingMs) + ageing;
  return {from_ms(middle_ms() + drift_ * to_ms(now + (until - now) / 2 - aged_to_)), from_ms(error),
          from_seconds(std::abs(drift_) + drift_error_)};
}

double LinkClock::error_ms(double gap) const {
  const uint32_t timings = std::min(ways_[0].count, ways_[1].count);
  if (timings < kTimingsToTrust) return std::max(gap, 0.0) / 2 + kRoundingMs;
  return (std::max(gap - base_ms_, 0.0) + hidden_ms()) / 2 + kRoundingMs +
         jitter_ms_ * std::max(kJitterAllowance / timings, kPairAllowance / std::sqrt(timings));
}

// How much of the base may be a queue that is older than the link.
double LinkClock::hidden_ms() const {
  if (vouched_) return 0;
  return aged_to_ - ready_at_ < kYouth ? base_ms_ : std::min(base_ms_, kQueueMargin * unrest_ms_);
}

// For rare bad luck. The drift is measured without it, or it would keep the drift in doubt and so itself up.
double LinkClock::caution_ms() const {
  const double timings = std::min(ways_[0].count, ways_[1].count);
  return kFirstQueueMs / (timings * timings * timings) +
         kUnrestAllowance * std::clamp(unrest_ms_ - jitter_ms_, 0.0, kMostUnrestMs) +

         kHeavyJitterAllowance * std::max(jitter_ms_ - kHeavyJitterMs, 0.0) *
             ramp(drift_error_, kDriftInDoubt, 2 * kDriftInDoubt);
}

double LinkClock::loosening(Way way) const { return drift_error_ + (way == Way::in ? drift_ : -drift_); }

void LinkClock::age(Instant now) {
  const double elapsed_ms = aged_to_ == kLongAgo ? 0 : to_ms(now - aged_to_);
  aged_to_ = now;
  ways_[0].least_ms += loosening(Way::in) * elapsed_ms;
  ways_[1].least_ms += loosening(Way::out) * elapsed_ms;
  const double drift_explains_ms = std::abs(2 * drift_error_ * elapsed_ms);
  crept_ms_ -= std::clamp(crept_ms_, -drift_explains_ms, drift_explains_ms);
  drift_error_ += kDriftWanderPerMs * elapsed_ms;
}

void LinkClock::tighten(Bound& bound, double apparent_ms) {
  // What was taken for a longer path is over, or was two queues. Either way the offset has not moved.
  // A queue may drain by steps each as small as jitter, so what one way has fallen beyond the other adds up.
  const double least_ms = std::min(bound.least_ms, apparent_ms);
  const double sign = &bound == &ways_.front() ? 1 : -1;
  crept_ms_ = raised_ms_ > 0 ? crept_ms_ + sign * (bound.least_ms - least_ms) : 0;
  if (sign * crept_ms_ > 2 * kStepMs + jitter_ms_) {
    shift_both(-std::min(std::abs(std::exchange(crept_ms_, 0)), raised_ms_));
    // The fall is known only to within the jitter. The base takes the safe side of that, which is the lower.
    const double doubt_ms = std::min(kStepMs + jitter_ms_, raised_ms_);
    base_ms_ = std::max(base_ms_ - 2 * (doubt_ms - std::exchange(doubted_ms_, doubt_ms)), 0.0);
    if (doubt_ms == raised_ms_) raised_ms_ = doubted_ms_ = 0;
  }
  if (bound.count > 0) {
    bound.tightened_ms += bound.least_ms - least_ms;
    bound.lone_ms = std::min(least_ms < bound.least_ms ? kUnknown : bound.lone_ms,
                             std::abs(apparent_ms - bound.least_ms));
  }
  bound.least_ms = least_ms;
  bound.count += bound.count < UINT32_MAX;
}

void LinkClock::update_jitter(Bound& bound, double apparent_ms) {
  const double change_ms = std::abs(apparent_ms - std::exchange(bound.latest_ms, apparent_ms));
  if (bound.count == 1) return;
  const double changes = std::max(1.0 * ways_[0].count + ways_[1].count - 2, 1.0);
  // Once the jitter is known, a change far beyond it is a queue.
  const double most_ms = changes < kJitterMemory / 2 ? kUnknown : 3 * jitter_ms_ + kStepMs;
  jitter_ms_ += (std::min(change_ms, most_ms) - jitter_ms_) / std::min(changes, kJitterMemory);
}

void LinkClock::shift_both(double ms) {
  for (Bound& bound : ways_) bound.least_ms += ms;
  raised_ms_ += ms;
  base_ms_ = std::max(base_ms_ + 2 * ms, 0.0);
  for (Mark& mark : marks_) mark.gap_ms += 2 * ms;
}

void LinkClock::update_base(Instant now) {
  const double gap = std::max(gap_ms(), 0.0);
  if (ready_at_ == kNever) {
    ready_at_ = now;
    review_at_ = now + kReviewEvery;
    base_ms_ = gap;
  }
  if (const double fall = base_ms_ - gap; fall > 0) {
    const double step_ms = 2 * kStepMs + jitter_ms_;
    // The more timings have sought the floor under the jitter, the less a new low can be put down to it.
    const double timings = std::min(ways_[0].count, ways_[1].count);
    const bool beyond_jitter = fall > 2 * kStepMs + jitter_ms_ * std::min(kJitterAllowance / timings, 1.0);
    if (beyond_jitter && !vouched_) {
      calm_since_ = kNever;
    } else if (beyond_jitter) {
      fall_ms_ = std::max(fall_ms_, fall);
      fall_until_ = now + kFallSettles;
    }
    if (fall > step_ms) {
      relearn_until_ = now + kRelearning;
    } else {
      // The drift was measured from readings that have now proved worse than they claimed. Without this, a
      // wrong drift would go on squeezing the bounds together, and look ever better.
      drift_error_ = std::min(drift_error_ + fall / drift_span_ms_, kFirstDriftError + std::abs(drift_));
    }
    base_ms_ = gap;
  }
}

// A path that was shorter only for a moment may have been caught at its shortest one way and not the other,
// which would move the offset for good. The bounds from before it are as true as ever, so they come back,
// unless the link was too new for them to be any better: it may just have met its first small datagram.
// Then, and behind a full queue, the fall stays in doubt until both ways have met their bounds again.
void LinkClock::settle_fall(Instant now) {
  if (now < fall_until_) return;
  const bool passed =
      fall_ms_ > 0 && std::min(ways_[0].met_at, ways_[1].met_at) < fall_until_ - kFallLastsIfMetWithin;
  if (passed && (fall_until_ <= ready_at_ + kRelearning || was_lately_full(now))) return;
  fall_ms_ = 0;
  for (Bound& bound : ways_) {
    const double undone_ms = passed * std::exchange(bound.tightened_ms, 0);
    bound.least_ms += undone_ms;
    bound.period = passed ? Period{} : bound.period;
    base_ms_ += undone_ms;
  }
}

void LinkClock::update_drift(Instant now) {
  if (fall_ms_ > 0) return;
  const double error = error_ms(gap_ms());
  for (const Mark& mark : marks_) {
    if (mark.gap_ms == kUnknown || now < mark.at + kShortestDriftSpan) continue;
    const double span_ms = to_ms(now - mark.at);
    const double drift_error =
        std::max(kDriftMargin * (error + error_ms(mark.gap_ms)) / span_ms, kLeastDriftError);
    if (drift_error >= drift_error_) continue;
    drift_ = (middle_ms() - mark.middle_ms) / span_ms;
    drift_error_ = drift_error;
    drift_span_ms_ = span_ms;
  }

  // Each mark is the best reading of its stretch of time, and the stretches lengthen as the link ages.
  if (now >= next_mark_at_) {
    std::shift_right(marks_.begin(), marks_.end(), 1);
    marks_.front() = {};
    next_mark_at_ = now + std::clamp<Duration>(now - ready_at_, 1s, kLongestMarkSpacing);
  }
  if (gap_ms() < marks_.front().gap_ms) marks_.front() = {now, middle_ms(), gap_ms()};
}

// A period that began before a step would hide it, so a new one begins.
void LinkClock::notice_step(Instant now) {
  const auto latest_rise = [](const Bound& bound) { return bound.latest_ms - bound.least_ms; };
  if (!are_alike_rises(latest_rise(ways_[0]), latest_rise(ways_[1]), 2 * kStepMs + 3 * jitter_ms_) ||
      std::min(ways_[0].period.least_ms, ways_[1].period.least_ms) > kStepMs + jitter_ms_) {
    return;
  }
  for (Bound& bound : ways_) bound.period = {};
  review_at_ = now + kReviewEvery;
  relearn_until_ = std::max(relearn_until_, review_at_);
}

// Delay that has risen alike both ways, and stays, is a longer path. Delay that has risen one way is a queue,
// unless it lasts although neither end has one: then the route has changed, and all is learnt afresh.
void LinkClock::review(Instant now, double queues_ms) {
  const Period in = ways_[0].period;
  const Period out = ways_[1].period;
  if (now < review_at_ || std::min(in.count, out.count) < kTimingsPerReview) return;
  review_at_ = now + kReviewEvery;
  for (Bound& bound : ways_) bound.period = {};

  const double absorbed = std::max(gap_ms() - base_ms_, 0.0) / 2;
  // A queue that has just drained may not have shown on this link yet, so the last review's word counts too.
  const double lately_ms = std::max(queues_ms, std::exchange(reviewed_queues_ms_, queues_ms));
  if (lately_ms == 0) base_ms_ += kBaseCreep * std::min(2 * absorbed, kStepMs);
  if (absorbed > kRelearnAboveMs && lately_ms < jitter_ms_) relearn_until_ = now + kRelearning;

  const double spread = std::max(in.spread_ms(), out.spread_ms());
  // A few timings may all lie near the top of the jitter, whose range is three times its mean change.
  const double noise = kStepMs + std::max(spread, 2.5 * jitter_ms_);
  if (are_alike_rises(in.least_ms, out.least_ms, noise) && !was_lately_full(now)) {
    shift_both(std::min(in.least_ms, out.least_ms) - spread / 2);
    lopsided_reviews_ = 0;
    return;
  }
  const double unexplained = std::max(in.least_ms, out.least_ms) + absorbed - 1.5 * queues_ms;
  lopsided_reviews_ = unexplained > 2 * noise ? lopsided_reviews_ + 1 : 0;
  if (lopsided_reviews_ < kLopsidedReviewsToRestart) return;
  ways_[0].least_ms += in.least_ms;
  ways_[1].least_ms += out.least_ms;
  base_ms_ = std::max(gap_ms(), 0.0);
  marks_ = {};
  drift_error_ = kFirstDriftError + std::abs(drift_);
  lopsided_reviews_ = 0;
}

}  // namespace tidemesh
