#include "daemon/metronome.h"

#include <sys/timerfd.h>

#include "base/check.h"
#include "client/clock.h"

namespace tidemesh {

// Asio's own timers would set the kernel's twice for every beat.
Metronome::Metronome(asio::io_context& io, OnBeat on_beat)
    : timer_(io, timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)), on_beat_(std::move(on_beat)) {
  await_beat();
}

void Metronome::set_period(Duration period) {
  if (std::exchange(period_, period) == period) return;
  next_beat_ = period > 0s ? steady_now() + period : 0s;
  const itimerspec beats{.it_interval = to_timespec(period), .it_value = to_timespec(next_beat_)};
  TM_CHECK(timerfd_settime(timer_.native_handle(), TFD_TIMER_ABSTIME, &beats, nullptr) == 0);
}

void Metronome::await_beat() {
  timer_.async_read_some(asio::buffer(&beats_, sizeof beats_), [this](ErrorCode closed, size_t) {
    if (closed) return;
    const Duration missed_since =
        std::exchange(next_beat_, next_beat_ + period_ * static_cast<int64_t>(beats_));
    if (period_ > 0s) on_beat_(std::max(steady_now() - missed_since, Duration{}));
    await_beat();
  });
}

}  // namespace tidemesh
