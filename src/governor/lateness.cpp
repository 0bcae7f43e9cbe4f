#include "governor/lateness.h"

#include <algorithm>
#include <utility>

#include "base/smoothing.h"

namespace tidemesh {
namespace {

// Above the usual queue, which in a healthy call is 3 or 4 ms.
constexpr double kLateFromMs = 4;
constexpr double kLateAtMs = 10;
// The ages and clock doubts that a queue leaves behind take about twice this to fade.
constexpr Duration kFadesIn = 4s;
constexpr double kMostHeld = 2;
constexpr Duration kQueueMemory = 1s;
constexpr Duration kSpan = 5s;

}  // namespace

void Lateness::observe(Instant now, Duration queue) {
  const Duration elapsed = std::min(now - std::exchange(observed_at_, now), kQueueMemory);
  const double weight = weight_of(elapsed, kQueueMemory);
  if (span_began_at_ == kLongAgo) {
    mean_ = queue;
    lows_.fill(queue);
  }
  mean_ += from_ms(to_ms(queue - mean_) * weight);
  queue_ = std::max(queue, queue_ + from_ms(to_ms(queue - queue_) * weight));
  if (now - kSpan >= span_began_at_) {
    span_began_at_ = now;
    std::shift_right(lows_.begin(), lows_.end(), 1);
    lows_.front() = mean_;
  }
  lows_.front() = std::min(lows_.front(), mean_);

  const double rise_ms = to_ms(queue - std::ranges::min(lows_));
  const double late = std::clamp((rise_ms - kLateFromMs) / (kLateAtMs - kLateFromMs), 0.0, kMostHeld);
  held_ = std::max(late, held_ - to_ms(elapsed) / to_ms(kFadesIn));
  level_ = std::min(held_, 1.0);
}

}  // namespace tidemesh
