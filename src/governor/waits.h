#pragma once

#include <array>
#include <vector>

#include "base/algorithms.h"
#include "governor/held_mean.h"

namespace tidemesh {

// How long this node's own machine and line hold its work up. A wait *stands* if most turns or datagrams have
// it, as in CoDel. A *stall* holds everything for a moment and then drains, and shows only in the tail.
class Waits {
 public:
  enum class Way : uint8_t { in, out };

  // For each turn by the metronome, which began this long after its beat.
  void on_turn(Duration late);
  // For each datagram, with how long it lay in the socket.
  void on_datagram(Instant now, Duration waited);
  // For each timing of a link, with how much longer than the least it took.
  void on_timing(Instant at, Way way, Duration queued);
  // Call ten times a second.
  void update(Duration elapsed);

  // Standing, beyond what this machine takes to wake a node when it has nothing else to do.
  Duration for_core() const { return median(latest_for_core_); }
  // The mean of the last second, if it is there both ways. A transfer fills a line only one way, so this is
  // the queue of something that works by the datagram: a hypervisor, a VPN, or Wi-Fi.
  Duration in_network() const;
  // The queue that datagrams from all senders usually meet, though it comes and goes. It may be at a host or
  // a network that many share, which no receiver's budget can see.
  Duration on_way_in() const { return from_ms(on_way_in_.held_ms); }
  // The share of the last few seconds for which a turn, or all that came, was over 10 ms late.
  double tail() const;
  // The node is working through its socket, and has not got near the end for a while.
  bool has_backlog() const { return has_backlog_; }
  // It hears from nobody at all. No peer's silence then means anything, and nothing that it sends will leave.
  bool is_stalled(Instant now) const;

 private:
  // Sums that fade.
  struct Timings {
    double count = 0, queued_ms = 0;
  };

  std::vector<Duration> turns_, in_socket_;    // since the last update
  std::array<Duration, 3> latest_for_core_{};  // their median counts, so that one pause does not
  Duration wakes_in_ = 1ms;                    // the least seen; a longer wait is never taken for that
  std::array<Duration, 5> latest_in_{};        // from many peers, which are seldom late together
  Timings in_, out_;
  HeldMean on_way_in_;
  Instant timed_at_ = kLongAgo;
  Instant behind_since_ = kNever;
  bool has_backlog_ = false;
  bool is_held_ = false;                                    // all of the latest came late
  double timings_ = 0, held_timings_ = 0, stalled_ms_ = 0;  // of the tail
  Instant heard_at_ = kLongAgo;
  double usual_silence_ms_ = 100;  // half of the time passes in longer ones
};

}  // namespace tidemesh
