#include "mesh/delay_floors.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidemesh {
namespace {

// The least of n timings may lie above the floor by this many times the jitter, over n.
constexpr double kJitterAllowance = 9;
// Changes smaller than this are taken for jitter.
constexpr double kStepMs = 1.5;
constexpr double kLeastDriftError = 15e-6;

// A downlink that has been busy for this long without a break is full, and explains any rise in delay.
constexpr Duration kFullLastMile = 300ms;
constexpr Duration kFullRemembered = 2s;
constexpr Duration kFallSettles = 1500ms;
constexpr Duration kFallLastsIfMetWithin = 1s;
constexpr Duration kRelearning = 5s;
constexpr Duration kReviewEvery = 1200ms;
// While neither end has a queue, the base forgets a low that the link no longer reaches, by this share a
// review.
constexpr double kBaseCreep = 0.05;
constexpr int kTimingsPerReview = 3;
constexpr int kLopsidedReviewsToRestart = 8;
// A restart would hide a real queue for good, so a known one explains half as much again as it usually does.
constexpr double kRestartMargin = 1.5 * DelayFloors::kQueueMargin;

bool are_alike_rises(double a_ms, double b_ms, double noise_ms) {
  const double rise_ms = std::min(a_ms, b_ms);
  return rise_ms > noise_ms && std::abs(a_ms - b_ms) < noise_ms + rise_ms / 10;
}

}  // namespace

std::optional<Duration> DelayFloors::add(Instant now, Way way, Instant at, Duration apparent, Duration queues,
                                         bool vouched) {
  age(now);
  Floor& floor = ways_[index(way)];
  const double apparent_ms = to_ms(apparent) + loosening(way) * to_ms(now - at);
  tighten(floor, apparent_ms);
  if (ready() && gap_ms() < -kStepMs) return std::nullopt;

  const double queued_ms = apparent_ms - floor.least_ms;
  floor.unmet_ms = std::min(floor.unmet_ms, queued_ms);
  if (queues >= kFullLastMile) full_at_ = now;
  if (queued_ms < 2 * kStepMs + fall_ms_ / 5) floor.met_at = now;
  const double before_ms = std::exchange(floor.latest_ms, apparent_ms);
  if (floor.count > 1) jitter_.add(apparent_ms - before_ms);
  floor.period = {std::min(floor.period.least_ms, queued_ms), floor.period.sum_ms + queued_ms,
                  floor.period.count + 1};
  if (ready()) {
    update_base(now, vouched);
    settle_fall(now);
    notice_step(now);
    review(now, to_ms(queues));
  }
  return from_ms(queued_ms);
}

// If only one way was timed while the path was shorter, its floor lies too low. That would look like a queue
// for good, on all of a node's links at once. But it also puts the floors' middle where the offset is not.
void DelayFloors::learn(const OffsetRange& offset) {
  learn_drift(offset.least_drift, offset.most_drift);
  if (!ready()) return;
  const double stray_ms = (ways_[0].least_ms - ways_[1].least_ms) / 2 - offset.middle();
  if (std::abs(stray_ms) < offset.width() / 2 + kStepMs) return;
  Floor& lower = ways_[index(stray_ms > 0 ? Way::out : Way::in)];
  const double rise_ms = std::min(std::exchange(lower.unmet_ms, 0), 2 * std::abs(stray_ms));
  if (rise_ms < kStepMs) return;
  lower.least_ms += rise_ms;
  lower.period = {};
  base_ms_ += rise_ms;
  fall_ms_ = 0;
}

// A new spell knows the drift no better than a new link, so an earlier one's stands until it is contradicted.
void DelayFloors::learn_drift(double least, double most) {
  const double error = std::max((most - least) / 2, kLeastDriftError);
  if (error > drift_error_ && least <= drift_ && drift_ <= most) return;
  drift_ = (least + most) / 2;
  drift_error_ = error;
}

bool DelayFloors::was_lately_full(Instant now) const { return now < full_at_ + kFullRemembered; }

bool DelayFloors::has_lengthened() const { return raised_ms_ >= kStepMs; }

Duration DelayFloors::absorbed_since(Duration base) const {
  return from_ms(std::max(gap_ms() - to_ms(std::min(base, base_rtt())), 0.0) / 2);
}

double DelayFloors::loosening(Way way) const { return drift_error_ + slope_of(way, drift_); }

void DelayFloors::age(Instant now) {
  const double elapsed_ms = aged_to_ == kLongAgo ? 0 : to_ms(now - aged_to_);
  aged_to_ = now;
  ways_[0].least_ms += loosening(Way::in) * elapsed_ms;
  ways_[1].least_ms += loosening(Way::out) * elapsed_ms;
  const double drift_explains_ms = std::abs(2 * drift_error_ * elapsed_ms);
  crept_ms_ -= std::clamp(crept_ms_, -drift_explains_ms, drift_explains_ms);
  drift_error_ += OffsetRange::kDriftWanderPerMs * elapsed_ms;
}

void DelayFloors::tighten(Floor& floor, double apparent_ms) {
  // What was taken for a longer path is over, or was two queues. Either way both floors fall alike.
  // A queue may drain by steps each as small as jitter, so what one way has fallen beyond the other adds up.
  const double least_ms = std::min(floor.least_ms, apparent_ms);
  const double sign = &floor == &ways_.front() ? 1 : -1;
  crept_ms_ = raised_ms_ > 0 ? crept_ms_ + sign * (floor.least_ms - least_ms) : 0;
  if (sign * crept_ms_ > 2 * kStepMs + jitter_.ms()) {
    shift_both(-std::min(std::abs(std::exchange(crept_ms_, 0)), raised_ms_));
    shortened_at_ = aged_to_;
    // The fall is known only to within the jitter. The base takes the safe side of that, which is the lower.
    const double doubt_ms = std::min(kStepMs + jitter_.ms(), raised_ms_);
    base_ms_ = std::max(base_ms_ - 2 * (doubt_ms - std::exchange(doubted_ms_, doubt_ms)), 0.0);
    if (doubt_ms == raised_ms_) raised_ms_ = doubted_ms_ = 0;
  }
  if (floor.count > 0) floor.tightened_ms += floor.least_ms - least_ms;
  floor.least_ms = least_ms;
  floor.count += floor.count < UINT32_MAX;
}

void DelayFloors::shift_both(double ms) {
  for (Floor& floor : ways_) {
    floor.least_ms += ms;
    floor.unmet_ms = 0;
  }
  raised_ms_ += ms;
  base_ms_ = std::max(base_ms_ + 2 * ms, 0.0);
}

void DelayFloors::update_base(Instant now, bool vouched) {
  const double gap = std::max(gap_ms(), 0.0);
  if (ready_at_ == kNever) {
    ready_at_ = now;
    review_at_ = now + kReviewEvery;
    base_ms_ = gap;
  }
  if (const double fall = base_ms_ - gap; fall > 0) {
    // The more timings have sought the floor under the jitter, the less a new low can be put down to it.
    const double timings = std::min(ways_[0].count, ways_[1].count);
    const bool beyond_jitter = fall > 2 * kStepMs + jitter_.ms() * std::min(kJitterAllowance / timings, 1.0);
    if (beyond_jitter && vouched) {
      fall_ms_ = std::max(fall_ms_, fall);
      fall_until_ = now + kFallSettles;
    }
    if (fall > 2 * kStepMs + jitter_.ms()) relearn_until_ = now + kRelearning;
    base_ms_ = gap;
  }
}

// A path that was shorter only for a moment may have been caught at its shortest one way and not the other,
// which would look like a queue for good. The floors from before it are as true as ever, so they come back,
// unless the link was too new for them to be any better: it may just have met its first small datagram.
// Then, and behind a full queue, the fall stays in doubt until both ways have met their floors again.
void DelayFloors::settle_fall(Instant now) {
  if (now < fall_until_) return;
  const bool passed =
      fall_ms_ > 0 && std::min(ways_[0].met_at, ways_[1].met_at) < fall_until_ - kFallLastsIfMetWithin;
  if (passed && (fall_until_ <= ready_at_ + kRelearning || was_lately_full(now))) return;
  fall_ms_ = 0;
  for (Floor& floor : ways_) {
    const double undone_ms = passed * std::exchange(floor.tightened_ms, 0);
    floor.least_ms += undone_ms;
    floor.period = passed ? Period{} : floor.period;
    base_ms_ += undone_ms;
  }
}

// A period that began before a step would hide it, so a new one begins.
void DelayFloors::notice_step(Instant now) {
  const auto latest_rise = [](const Floor& floor) { return floor.latest_ms - floor.least_ms; };
  if (!are_alike_rises(latest_rise(ways_[0]), latest_rise(ways_[1]), 2 * kStepMs + 3 * jitter_.ms()) ||
      std::min(ways_[0].period.least_ms, ways_[1].period.least_ms) > kStepMs + jitter_.ms()) {
    return;
  }
  for (Floor& floor : ways_) floor.period = {};
  review_at_ = now + kReviewEvery;
  relearn_until_ = std::max(relearn_until_, review_at_);
}

// Delay that has risen alike both ways, and stays, is a longer path. Delay that has risen one way is a queue,
// unless it lasts although neither end has one: then the route has changed, and all is learnt afresh.
void DelayFloors::review(Instant now, double queues_ms) {
  const Period in = ways_[0].period;
  const Period out = ways_[1].period;
  if (now < review_at_ || std::min(in.count, out.count) < kTimingsPerReview) return;
  review_at_ = now + kReviewEvery;
  for (Floor& floor : ways_) floor.unmet_ms = std::exchange(floor.period, {}).least_ms;

  const double absorbed = std::max(gap_ms() - base_ms_, 0.0) / 2;
  // A queue that has just drained may not have shown on this link yet, so the last review's word counts too.
  const double lately_ms = std::max(queues_ms, std::exchange(reviewed_queues_ms_, queues_ms));
  if (lately_ms == 0) base_ms_ += kBaseCreep * std::min(2 * absorbed, kStepMs);

  const double spread = std::max(in.spread_ms(), out.spread_ms());
  // A few timings may all lie near the top of the jitter, whose range is three times its mean change.
  const double noise = kStepMs + std::max(spread, 2.5 * jitter_.ms());
  if (are_alike_rises(in.least_ms, out.least_ms, noise) && !was_lately_full(now)) {
    shift_both(std::min(in.least_ms, out.least_ms) - spread / 2);
    lopsided_reviews_ = 0;
    return;
  }
  const double unexplained = std::max(in.least_ms, out.least_ms) + absorbed - kRestartMargin * queues_ms;
  lopsided_reviews_ = unexplained > 2 * noise ? lopsided_reviews_ + 1 : 0;
  if (lopsided_reviews_ < kLopsidedReviewsToRestart) return;
  ways_[0].least_ms += in.least_ms;
  ways_[1].least_ms += out.least_ms;
  base_ms_ = std::max(gap_ms(), 0.0);
  lopsided_reviews_ = 0;
}

}  // namespace tidemesh
