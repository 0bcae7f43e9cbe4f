#pragma once

#include <array>
#include <vector>

#include "base/time.h"

namespace tidemesh {

// The waits that *stand* at this node's machine: those that most turns or datagrams have, as in CoDel. A
// stall that drains at once is no overload, and does not show here.
class StandingWaits {
 public:
  enum class Way : uint8_t { in, out };

  // For each turn by the metronome, which began this long after its beat.
  void on_turn(Duration late);
  // For each datagram, with how long it lay in the socket.
  void on_datagram(Instant now, Duration waited);
  // For each timing of a link, with how much longer than the least it took.
  void on_timing(Way way, Duration queued);
  // Call ten times a second.
  void update();

  // Beyond what this machine takes to wake a node when it has nothing else to do.
  Duration for_core() const { return for_core_; }
  // On two in three links, both ways at once. A transfer fills a line only one way, so this is the queue of
  // something that works by the datagram: a hypervisor, a VPN, or Wi-Fi.
  Duration in_network() const { return in_network_; }
  // The node is working through its socket, and has not got near the end for a while.
  bool has_backlog() const { return has_backlog_; }

 private:
  void update_for_core();
  void update_in_network();

  // These three are of the samples since each was last used.
  std::vector<Duration> turns_;
  std::vector<Duration> in_socket_;
  std::array<std::vector<Duration>, 2> timings_;
  int updates_without_timings_ = 0;
  // Their median counts, so that one pause does not.
  std::array<Duration, 3> latest_for_core_{};
  Duration wakes_in_ = 1ms;  // the least that has been seen; a longer wait is never taken for that
  Duration for_core_{};
  Duration in_network_{};
  Instant behind_since_ = kNever;
  bool has_backlog_ = false;
};

}  // namespace tidemesh
