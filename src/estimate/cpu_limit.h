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
  // The finer measure behind that: see Batch::crowding().
  void on_crowding(double crowding) { crowding_ = crowding; }
  // Call ten times a second, with what the node has lately been sending and what its uplink could carry.
  void update(Rate upload, Rate uplink);

  // Nothing while the processor keeps up.
  std::optional<Rate> ceiling() const { return ceiling_; }
  // From 0 to 1: how far it is towards falling behind. Slow to fall, since work that is shed for it would
  // bring it back.
  double pressure() const { return pressure_; }
  // What datagrams wait for the processor, once that is more than is bearable. Otherwise zero.
  Duration stall() const { return shared_ ? Duration{} : stall_; }
  // It is far behind.
  bool swamped() const;
  // The processor's load, which is 1 where it just keeps up.
  double load() const { return load_; }
  // Whether its neighbours are as late. A ceiling would then only move work to them, and through more relays.
  void set_shared(bool shared) { shared_ = shared; }

 private:
  void measure_load(double wait_ms);

  Duration waited_{};  // in all, since the last update
  int datagrams_ = 0;
  // Their median counts. A pause shows in one or two, and used to cost a phone its parity for the next 4 s.
  std::array<double, 5> means_ms_{};
  bool overrun_ = false;
  int wary_for_ = 0;  // updates
  double late_ms_ = 0;
  Duration stall_{};
  double pressure_ = 0;
  double crowding_ = 0;
  double load_ = 0;
  bool shared_ = false;
  std::optional<Rate> ceiling_;
};

}  // namespace tidemesh
