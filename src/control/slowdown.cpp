#include "control/slowdown.h"

#include <cmath>
#include <utility>

#include "base/smoothing.h"
#include "control/frame_rate.h"

namespace tidemesh {
namespace {

constexpr uint8_t kStepsOfRate = Slowdown::kMostSteps + 1 - kFrameRates.size();

// Real nodes on 79% of their cores wait 0.7 ms, and each step multiplies that by about 1.6.
constexpr double kShortAboveMs = 1.5;
constexpr double kRoomyBelowMs = 0.8;
constexpr double kIdleBelowMs = 0.3;
constexpr double kBearableShareMissed = 0.01;
constexpr double kSevereAbove = 3;
constexpr Duration kShortageLasts = 300ms;
constexpr Duration kWaitMemory = 500ms;
// Reports take most of a second to come. After a shortage, its queues and repairs must pass as well.
constexpr Duration kStepShowsIn = 1100ms;
constexpr Duration kShortagePassesIn = 2500ms;
constexpr Duration kBetweenDoubtfulSteps = 4s;
constexpr Duration kRelapseWithin = 10s;
constexpr double kRelief = 0.5;
constexpr Duration kStopMemory = 8s;
constexpr Duration kFirstPatience = 20s;
constexpr Duration kMostPatience = 160s;

}  // namespace

double ViewerLoad::shortage() const {
  return std::min(wait_ms / kShortAboveMs, missed / kBearableShareMissed);
}

void Slowdown::update(Instant now, ViewerLoad viewers, uint8_t usual_steps) {
  const Duration elapsed = now - std::exchange(updated_at_, now);
  wait_ms_ += (viewers.wait_ms - wait_ms_) * weight_of(elapsed, kWaitMemory);
  const bool is_short = viewers.shortage() > 1;
  short_since_ = is_short ? std::min(short_since_, now) : kNever;
  if (now - kShortageLasts >= short_since_) short_at_ = now;
  // A shortage that outlasts the step back, or a longer wait at a lower step, had some other cause.
  if (now - kShortagePassesIn - kStepShowsIn >= short_since_) stops_at_ = 0;
  if (now - kStepShowsIn < slowed_at_) return;
  if (short_at_ == now && steps_ < kMostSteps) return slow_down(now, viewers.shortage(), usual_steps);
  if (steps_ == 0 || now - kShortagePassesIn < short_at_ || now - kStepShowsIn < sped_up_at_) return;
  if (steps_ > stops_at_ && wait_ms_ > wait_at_stop_ms_) stops_at_ = 0;
  if (steps_ == stops_at_)
    wait_at_stop_ms_ += (wait_ms_ - wait_at_stop_ms_) * weight_of(elapsed, kStopMemory);
  if (has_room(now, usual_steps)) speed_up(now);
}

void Slowdown::slow_down(Instant now, double shortage, uint8_t usual_steps) {
  const bool is_relapse = sped_up_at_ > slowed_at_ && now - kRelapseWithin < sped_up_at_;
  if (is_relapse) {
    steps_ = stops_at_ = tried_from_;
    wait_at_stop_ms_ = tried_at_ms_;
    patience_ = std::min(2 * patience_, kMostPatience);
  } else {
    if (steps_ == 0) {
      patience_ = kFirstPatience;
      stops_at_ = 0;
    }
    steps_ = std::min<uint8_t>(steps_ + (shortage > kSevereAbove ? 2 : 1), kMostSteps);
  }
  steps_ = std::max(steps_, std::min(usual_steps, kMostSteps));
  slowed_at_ = now;
}

void Slowdown::speed_up(Instant now) {
  tried_from_ = steps_--;
  tried_at_ms_ = wait_ms_;
  sped_up_at_ = now;
}

bool Slowdown::has_room(Instant now, uint8_t usual_steps) const {
  if (steps_ < usual_steps && wait_ms_ > kIdleBelowMs) return false;
  const bool is_patient = now - patience_ < slowed_at_;
  if (is_patient && steps_ == stops_at_ && steps_ <= usual_steps + 1)
    return wait_ms_ < kRelief * wait_at_stop_ms_;
  if (wait_ms_ < kRoomyBelowMs) return true;
  // Machines may be slow to wake a node whatever its work, so in the end it tries anyway.
  return (wait_ms_ < kShortAboveMs || !is_patient) &&
         now - kBetweenDoubtfulSteps >= std::max(sped_up_at_, short_at_);
}

Rate Slowdown::level_after(uint8_t steps, RateRange range) {
  if (steps >= kStepsOfRate) return level_at(kFrameRates[steps - kStepsOfRate], range.min);
  return range.max * std::pow(range.min / range.max, static_cast<double>(steps) / kStepsOfRate);
}

}  // namespace tidemesh
