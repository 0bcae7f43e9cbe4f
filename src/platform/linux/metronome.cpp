#include "platform/metronome.h"

#include <sys/timerfd.h>

#include <boost/asio/posix/stream_descriptor.hpp>

#include "base/check.h"
#include "platform/clock.h"

namespace tidemesh {

// Asio's own timers would set the kernel's twice for every beat.
struct Metronome::Timer {
  asio::posix::stream_descriptor fd;
  uint64_t beats = 0;  // since the last that was heard
};

Metronome::Metronome(asio::io_context& io, OnBeat on_beat)
    : timer_(new Timer{{io, timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)}}),
      on_beat_(std::move(on_beat)) {
  await_beat();
}

Metronome::~Metronome() = default;

void Metronome::set_period(Duration period) {
  if (std::exchange(period_, period) == period) return;
  next_beat_ = period > 0s ? steady_now() + period : 0s;
  const itimerspec beats{.it_interval = to_timespec(period), .it_value = to_timespec(next_beat_)};
  TM_CHECK(timerfd_settime(timer_->fd.native_handle(), TFD_TIMER_ABSTIME, &beats, nullptr) == 0);
}

void Metronome::await_beat() {
  timer_->fd.async_read_some(
      asio::buffer(&timer_->beats, sizeof timer_->beats), [this](ErrorCode closed, size_t) {
        if (closed) return;
        const Duration missed_since =
            std::exchange(next_beat_, next_beat_ + period_ * static_cast<int64_t>(timer_->beats));
        if (period_ > 0s) on_beat_(std::max(steady_now() - missed_since, Duration{}));
        await_beat();
      });
}

}  // namespace tidemesh
