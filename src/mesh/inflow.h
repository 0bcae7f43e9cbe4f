#pragma once

#include <array>
#include <optional>

#include "base/rate.h"

namespace tidemesh {

// What arrives over this node's downlink, and how much of the line that is.
//
// Nothing arrives faster than a line carries it, and video comes in bursts. So the busiest moments of a
// crowded line show its rate, and those of an ample one show well over what it is now sent. That takes no
// clock but this host's. Unlike a delay, it holds on links that opened behind a queue. Unlike the gap between
// two datagrams, it holds where Wi-Fi or a network card hands them over in clumps.
class Inflow {
 public:
  // Every datagram, counted as an IP packet.
  void add(Instant arrived, size_t packet_bytes);
  // See Waits::on_way_in.
  void set_strain(Duration strain) { strain_ = strain; }

  // The highest rate of the last few seconds.
  Rate shown() const;
  // That, or more while nothing else says that it is the line which sets that rate.
  Rate capacity() const;
  // For how long datagrams have now been arriving at about that rate. None has queued for longer.
  Duration full_for(Instant now) const;
  uint64_t total_bytes() const { return total_bytes_; }

 private:
  void end_window();
  double certainty() const;

  std::optional<Duration> strain_;
  Instant surely_full_at_ = kLongAgo;
  uint64_t total_bytes_ = 0;
  // The window under way holds what came after `began_`, up to `last_at_`.
  Instant began_ = kLongAgo;
  Instant last_at_ = kLongAgo;
  size_t bytes_ = 0;
  int datagrams_ = 0;

  std::array<Rate, 4> peaks_;  // of each second, the latest first
  Rate remembered_;
  Instant second_began_ = kLongAgo;
  // The windows since then have had about one rate.
  Instant level_since_ = kLongAgo;
  Rate lowest_, highest_;
};

}  // namespace tidemesh
