#include "governor/lateness.h"

#include <algorithm>
#include <utility>

#include "base/ramp.h"
#include "base/smoothing.h"

namespace tidemesh {
namespace {

// With fewer, a shared queue cannot be told from the chance of jitter, or from one or two thin lines.
constexpr size_t kFewestNeighbours = 4;
constexpr Duration kLongestLag = 32ms;  // so that none is remembered for over 10 s
constexpr Duration kLongestStep = 100ms;
// A rise is counted in units of noise: at least this, which a healthy call's own bursts add.
constexpr Duration kLeastNoise = 3ms;
// With a fixed unit, three people on lines of 2 Mbit/s were late for good.
constexpr int kDatagramsOfNoise = 2;
constexpr double kLateFrom = 1.3;
constexpr double kLateAt = 3.3;
// A healthy call on busy machines has short queues too. So they count only after the mean has risen this far.
constexpr double kStandsFrom = 3;
// From 0.7, those short queues kept the pressure up for good. 1 cost hosts that are 90% full more frames.
constexpr double kPressedFrom = 0.85;
constexpr double kPressedAt = 2;
constexpr double kSurgesFrom = 1;
constexpr double kSurgesAt = 3;

// The ages and clock doubts that a long queue leaves behind take 8 s to fade. A hold of 2 s relapsed.
constexpr double kMostHeld = 2;
constexpr Duration kLevelFadesIn = 4s;
constexpr Duration kQueueMemory = 1s;
constexpr Duration kPressureRisesIn = 500ms;
constexpr Duration kPressureFadesIn = 10s;
constexpr Duration kSpan = 5s;
// New links read no queue at all, since their first round trip is also their least.
constexpr Duration kFirstReadingsPass = 700ms;

Duration blend(Duration from, Duration to, double weight) {
  return from + from_ms(to_ms(to - from) * weight);
}

}  // namespace

// By the median, a few thin neighbours made a sound node late. And a link that opened behind a queue takes it
// for its own length, so the node's own queue is not the very least.
void Lateness::observe(Instant now, std::vector<Duration> queues, Duration datagram_takes) {
  if (queues.size() < kFewestNeighbours) return void(*this = {});
  std::ranges::sort(queues);
  const Duration queue = queues[queues.size() / 3], own = queues[std::max<size_t>(queues.size() / 8, 1)];
  began_at_ = std::min(began_at_, now);
  const Duration elapsed = now - std::max(std::exchange(observed_at_, now), now - kQueueMemory);
  lag_.add(std::min(elapsed, kLongestStep), own - datagram_takes, kLongestLag);
  common_lag_.add(std::min(elapsed, kLongestStep), queue - datagram_takes, kLongestLag);
  queue_ = std::max(queue, blend(queue_, queue, weight_of(elapsed, kQueueMemory)));
  const Duration usual = learn_usual(now, elapsed, queue);
  const Duration noise = std::max({kLeastNoise, usual / 2, kDatagramsOfNoise * datagram_takes});
  const double rise = to_ms(queue - usual) / to_ms(noise);

  const double late = std::clamp((rise - kLateFrom) / (kLateAt - kLateFrom), 0.0, kMostHeld);
  held_ = std::max(late, held_ - to_ms(elapsed) / to_ms(kLevelFadesIn));
  surge_ = ramp(rise, kSurgesFrom, kSurgesAt);

  if (pressure_ == 0 && to_ms(mean_ - usual) < kStandsFrom * to_ms(noise)) return;
  const double per_ms =
      ramp(rise, kPressedFrom, kPressedAt) / to_ms(kPressureRisesIn) - 1 / to_ms(kPressureFadesIn);
  pressure_ = std::clamp(pressure_ + per_ms * to_ms(elapsed), 0.0, 1.0);
}

Duration Lateness::learn_usual(Instant now, Duration elapsed, Duration queue) {
  const bool is_new = now < began_at_ + kFirstReadingsPass;
  mean_ = blend(mean_, queue, weight_of(elapsed, is_new ? kFirstReadingsPass / 4 : kQueueMemory));
  if (is_new) lows_.fill(mean_);
  if (now - kSpan >= span_began_at_) {
    span_began_at_ = now;
    std::shift_right(lows_.begin(), lows_.end(), 1);
    lows_.front() = mean_;
  }
  lows_.front() = std::min(lows_.front(), mean_);
  return std::ranges::min(lows_);
}

double Lateness::level() const { return std::min(held_, 1.0); }

}  // namespace tidemesh
