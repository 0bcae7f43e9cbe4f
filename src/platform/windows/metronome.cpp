#include "platform/metronome.h"

#include <boost/asio/windows/object_handle.hpp>

#include "base/check.h"
#include "platform/clock.h"

namespace tidemesh {
namespace {

HANDLE make_timer() {
  constexpr DWORD kHighResolution = 2;  // to half a millisecond, where others keep to whole ones
  const HANDLE fine = CreateWaitableTimerExW(nullptr, nullptr, kHighResolution, TIMER_ALL_ACCESS);
  return fine ? fine : CreateWaitableTimerExW(nullptr, nullptr, 0, TIMER_ALL_ACCESS);
}

}  // namespace

// A period of its own would be whole milliseconds, so it is set afresh for each beat.
struct Metronome::Timer {
  asio::windows::object_handle handle;

  void ring_at(Duration time) {
    const LARGE_INTEGER from_now{.QuadPart = -10 * std::max(time - steady_now(), 1us).count()};
    TM_CHECK(SetWaitableTimer(handle.native_handle(), &from_now, 0, nullptr, nullptr, false));
  }
};

Metronome::Metronome(asio::io_context& io, OnBeat on_beat)
    : timer_(new Timer{{io, make_timer()}}), on_beat_(std::move(on_beat)) {
  await_beat();
}

Metronome::~Metronome() = default;

void Metronome::set_period(Duration period) {
  if (std::exchange(period_, period) == period || period == 0s) return;
  next_beat_ = steady_now() + period;
  timer_->ring_at(next_beat_);
}

void Metronome::await_beat() {
  timer_->handle.async_wait([this](ErrorCode closed) {
    if (closed) return;
    if (period_ > 0s) {
      const Duration late = std::max(steady_now() - next_beat_, Duration{});
      next_beat_ += next_multiple(late, period_);
      timer_->ring_at(next_beat_);
      on_beat_(late);
    }
    await_beat();
  });
}

}  // namespace tidemesh
