#include "governor/lateness.h"

#include <algorithm>
#include <utility>

#include "base/ramp.h"
#include "base/smoothing.h"
#include "governor/knob.h"

namespace tidemesh {
namespace {

constexpr Duration kQueueMemory = 1s;
constexpr Duration kSpan = 5s;
// New links read no queue at all, since their first round trip is also their least.
constexpr Duration kFirstReadingsPass = 700ms;

}  // namespace

void Lateness::observe(Instant now, Duration queue, Duration datagram_takes) {
  began_at_ = std::min(began_at_, now);
  const Duration elapsed = std::min(now - std::exchange(observed_at_, now), kQueueMemory);
  queue_ = std::max(queue, queue_ + from_ms(to_ms(queue - queue_) * weight_of(elapsed, kQueueMemory)));
  const Duration usual = learn_usual(now, elapsed, queue);
  const double noise_ms = std::max({KNOB(NOISE, 3), to_ms(usual) * KNOB(NU, 1), to_ms(datagram_takes) * KNOB(ND, 2)});
  const double rise = to_ms(queue - usual) / noise_ms;

  const double late = std::clamp((rise - KNOB(FROM, 1.3)) / 2, 0.0, 2.0);
  held_ = std::max(late, held_ - to_seconds(elapsed) / KNOB(FADE, 4));
  const double crowded = ramp(rise, KNOB(CFROM, 0.8), KNOB(CFROM, 0.8) + 1);
  crowding_ += (crowded - crowding_) * weight_of(elapsed, from_seconds(crowded > crowding_ ? KNOB(UP, 0.7) : KNOB(DOWN, 4)));
  present_ = std::max(ramp(rise, 3, 8), present_ - to_seconds(elapsed));
  overflowed_ |= present_ == 1;
  level_ = std::min(held_, 1.0);
}

Duration Lateness::learn_usual(Instant now, Duration elapsed, Duration queue) {
  const bool is_new = now < began_at_ + kFirstReadingsPass;
  mean_ += from_ms(to_ms(queue - mean_) * weight_of(elapsed, is_new ? kFirstReadingsPass / 4 : kQueueMemory));
  if (is_new) lows_.fill(mean_);
  if (now - kSpan >= span_began_at_) {
    span_began_at_ = now;
    std::shift_right(lows_.begin(), lows_.end(), 1);
    lows_.front() = mean_;
  }
  lows_.front() = std::min(lows_.front(), mean_);
  return std::ranges::min(lows_);
}

bool Lateness::poll_drained() { return present_ == 0 && std::exchange(overflowed_, false); }

}  // namespace tidemesh
