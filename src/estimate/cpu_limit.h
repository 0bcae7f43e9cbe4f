#pragma once

#include <array>
#include <optional>

#include "base/rate.h"

namespace tidemesh {

// Finds out how much a node can send when its processor, and not its uplink, is what runs short. The sign of
// that is how long datagrams lie in the socket before the node gets to them.
class CpuLimit {
 public:
  void on_datagram(Duration waited);
  // The host has seen that its machine cannot keep up. Where many share the shortage, each waits only a
  // little.
  void on_overrun() { overrun_ = true; }
  // For each turn by the metronome, which began this long after its beat.
  void on_turn(Duration late);
  // Most members are short, and cameras have slowed down for it. Then nobody could take over any work.
  // `lateness` is from 0 to 1: how far this node is still falling behind.
  void on_shared_shortage(double lateness);
  // Call ten times a second, with what the node has lately been sending and what its uplink could carry.
  void update(Rate upload, Rate uplink);

  // Nothing while the processor keeps up.
  std::optional<Rate> ceiling() const { return ceiling_; }
  // From 0 to 1: how far it is towards falling behind. Slow to fall, since work that is shed for it would
  // bring it back.
  double pressure() const { return pressure_; }
  // What datagrams wait for the processor, once that is more than is bearable. Otherwise zero.
  Duration stall() const { return stall_; }
  // It is far behind.
  bool swamped() const;
  // For a core, at each turn.
  double wait_ms() const { return wait_ms_; }
  bool explains_misses() const { return shared_lateness_ > 0; }

 private:
  void measure_wait(double in_socket_ms);

  Duration waited_{};  // in all, since the last update
  int datagrams_ = 0;
  // Their median counts. A pause shows in one or two, and used to cost a phone its parity for the next 4 s.
  std::array<double, 5> means_ms_{};
  bool overrun_ = false;
  double late_ms_ = 0;
  Duration stall_{};
  double pressure_ = 0;
  std::optional<Rate> ceiling_;
  Duration turns_late_{};  // in all, since the last update
  int turns_ = 0;
  double wait_ms_ = 0;
  int shared_for_ = 0;  // updates
  double shared_lateness_ = 0;
};

}  // namespace tidemesh
