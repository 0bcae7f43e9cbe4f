#include "rate/distrust.h"

#include <algorithm>
#include <utility>

namespace tidemesh {
namespace {

// Between 340 and 400 kbit/s, where rates sawed on thin relays.
constexpr double kLarge = 0.15;
constexpr Duration kTakenBackWithin = 6s;
constexpr Duration kLeastWait = 2s;
constexpr Duration kMostWait = 30s;
constexpr int kWaitGrows = 3;
constexpr int kWaitFades = 8;  // by a second in this many

}  // namespace

void Distrust::observe(Instant now, Duration elapsed, double level) {
  wait_ = std::max(wait_ - elapsed / kWaitFades, Duration{});
  const bool fell = level < std::exchange(level_, level) - kLarge;
  if (fell && now - std::exchange(rose_at_, kLongAgo) < kTakenBackWithin) {
    wait_ = std::clamp(wait_ * kWaitGrows, kLeastWait, kMostWait);
  }
  const bool rose = level > lowest_ + kLarge;
  if (rose) rose_at_ = now;
  if (rose || level < lowest_) lowest_ = level;
}

}  // namespace tidemesh
