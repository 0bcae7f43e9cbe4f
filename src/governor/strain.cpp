#include "governor/strain.h"

#include <cmath>

#include "base/check.h"
#include "base/ramp.h"
#include "base/smoothing.h"

namespace tidemesh {
namespace {

// Rates are in a second. With five times these two, cameras swung between their ends every 5 s.
constexpr double kRisePerDoubling = 0.15;
constexpr double kMostMildRise = 0.35;
constexpr double kSevereRise = 1.2;
// Remedies give way at once, so there is nothing to wait for.
constexpr double kHasteOfRemedies = 3;
// Falls are for each unit of strain beyond the first, so that any depth is climbed in time.
constexpr double kQuickFall = 0.3;
constexpr double kCreep = 0.04;
constexpr double kLeak = 0.01;
constexpr double kSlowsWithin = 0.2;
// With none, real nodes on one machine kept strains from 0.2 to 2 for good.
constexpr double kPull = 0.4;

// Shortages.
constexpr double kOverloadAbove = 1.5;
constexpr double kNoFallAbove = 0.9;
constexpr double kFallsFreelyBelow = 0.5;
constexpr double kRoomyBelow = 0.25;
constexpr double kRoomyAloneBelow = 0.5;  // no camera is then waited for, so a relapse is soon mended
constexpr Duration kShortageMemory = 300ms;

// From a viewer's report to its camera's encoder, and back.
constexpr Duration kTakesEffectIn = 1500ms;
constexpr Duration kQueuesDrainIn = 1s;
constexpr Duration kRoomProvedAfter = 4s;
constexpr Duration kRelapseWithin = 15s;
constexpr Duration kRelapseCountsFor = 60s;
constexpr Duration kNearsEdgeIn = 2s;
constexpr Duration kEdgeStaysFor = 5s;
constexpr Duration kEdgeForgottenAfter = 8s;

// From 0 to 1, as the time since `at` goes from one length to the other.
double aged(Instant now, Instant at, Duration from, Duration to) {
  return ramp(to_ms(now - std::max(at, now - to)), to_ms(from), to_ms(to));
}

}  // namespace

void Strain::update(Instant now, Duration elapsed, const Reading& reading) {
  in_effect_ = std::lerp(in_effect_, value_, weight_of(elapsed, kTakesEffectIn));
  usual_shortage_ =
      std::lerp(usual_shortage_, std::min(reading.shortage, 2.0), weight_of(elapsed, kShortageMemory));
  const double roomy_below = std::lerp(kRoomyAloneBelow, kRoomyBelow, ramp(reading.usual, 0, kCamerasFrom));
  if (usual_shortage_ > roomy_below) tight_at_ = now;
  // Room that no shedding has made shows that the machine has changed.
  if (was_level_ && now - kTakesEffectIn > tight_at_) too_little_ = half_way_ = 0;
  const double scale = std::max(value_, 1.0);
  const double rate = reading.shortage > 1 ? rise(now, reading) : -fall(now, reading) * scale;
  value_ = std::clamp(value_ + (rate - kLeak * scale + pull(reading)) * to_seconds(elapsed), 0.0, kMost);
  TM_CHECK(value_ >= 0 && value_ <= kMost);
}

bool Strain::has_relapsed(Instant now) const { return value_ > 0 && now - kRelapseCountsFor < relapsed_at_; }

double Strain::rise(Instant now, const Reading& reading) {
  if (reading.shortage > kOverloadAbove) {
    if (now - kTakesEffectIn > overloaded_at_) {
      too_little_ = in_effect_;
      if (now - kRelapseWithin < overloaded_at_) relapsed_at_ = now;
    }
    overloaded_at_ = now;
    was_level_ = value_ > kTilesFrom && value_ - in_effect_ < 2 * kSlowsWithin;
    half_way_ = (too_little_ + value_) / 2;
  }
  // After a relapse the edge is near, so a step is given time to show.
  const double severity = reading.severity * aged(now, relapsed_at_, kQueuesDrainIn, 2 * kQueuesDrainIn);
  const double doublings = std::log2(reading.shortage);
  const double rate = std::min(kRisePerDoubling * doublings, kMostMildRise) +
                      kSevereRise * severity * std::min(doublings, 1.0);
  return rate * (value_ < kCamerasFrom ? kHasteOfRemedies : 1);
}

double Strain::fall(Instant now, const Reading& reading) const {
  const double overshot = ramp(value_, half_way_, half_way_ + kSlowsWithin) *
                          ramp(reading.shortage, kNoFallAbove, kFallsFreelyBelow) *
                          aged(now, overloaded_at_, 0s, kQueuesDrainIn);
  const double relieved = aged(now, tight_at_, kTakesEffectIn, kRoomProvedAfter);
  // It nears what was too little no faster than its steps can show, until that is old news.
  const double approach =
      std::max(value_ - too_little_ - kSlowsWithin, 0.0) / to_seconds(kNearsEdgeIn) / std::max(value_, 1.0);
  const double quick = std::lerp(std::min(approach, kQuickFall), kQuickFall,
                                 aged(now, overloaded_at_, kEdgeStaysFor, kEdgeForgottenAfter));
  return kCreep * (1 - reading.shortage) + quick * std::max(overshot, relieved);
}

// Those who are short together shed alike. Others' strain moves neither a machine with room, nor one that is
// short by itself.
double Strain::pull(const Reading& reading) const {
  const double gap = reading.usual - value_;
  const double shared = gap > 0                ? reading.crowded
                        : reading.shortage < 1 ? ramp(reading.usual, 0, kCamerasFrom)
                                               : 0;
  return kPull * gap * shared;
}

}  // namespace tidemesh
