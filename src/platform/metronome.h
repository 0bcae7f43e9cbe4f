#pragma once

#include "platform/asio.h"

#include <functional>
#include <memory>

#include "base/time.h"

namespace tidemesh {

// A steady beat, which tells how late the process is for each. Nodes that share a machine keep their own
// phases: beating together saves interrupts, but loses frames sooner as it fills (journal/cpu.md).
class Metronome {
 public:
  // `late` is how long the process took to hear it.
  using OnBeat = std::function<void(Duration late)>;

  Metronome(asio::io_context& io, OnBeat on_beat);
  ~Metronome();

  // Zero stops it.
  void set_period(Duration period);

 private:
  struct Timer;  // each system's own
  void await_beat();

  std::unique_ptr<Timer> timer_;
  OnBeat on_beat_;
  Duration period_{};
  Duration next_beat_{};  // by steady_now()
};

}  // namespace tidemesh
