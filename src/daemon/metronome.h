#pragma once

#include "daemon/asio.h"

#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>

#include "base/time.h"

namespace tidemesh {

// Beats at whole multiples of its period on the machine's clock. So all the nodes on a machine wake by one
// interrupt and run one after another, which is cheaper than waking each by itself (journal/cpu.md).
class Metronome {
 public:
  // `late` is how long the process took to hear it.
  using OnBeat = std::function<void(Duration late)>;

  Metronome(asio::io_context& io, OnBeat on_beat);

  // Zero stops it.
  void set_period(Duration period);

 private:
  void await_beat();

  asio::posix::stream_descriptor timer_;
  OnBeat on_beat_;
  Duration period_{};
  uint64_t beats_ = 0;  // since the last that was heard
};

}  // namespace tidemesh
