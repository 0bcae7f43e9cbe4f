#pragma once

#include <array>

#include "mesh/corridor.h"

namespace tidemesh {

// A low end for the clock offset of a link that is never calm, because a transfer fills the way back. The
// empty way in takes at most half of any round trip, however much of that was spent in a queue. So while the
// way in is known to be clear, its quickest recent timing is no older than that. See
// journal/transfers-first.md.
class ClearWay {
 public:
  // `apparent` is that of the round trip's way in. `is_clear` is whether both the peer's uplink and this
  // node's downlink are: see LastMile::is_clear.
  void add(double now, double apparent, double round_trip, bool is_clear);
  // A clock that runs away shows in the timings, but only for as long as no queue may hide it.
  double low(double now, double most_drift) const;

 private:
  // Offsets are kept as of the link's first timing, had they fallen as fast as they can.
  struct Least {
    double apparent = OffsetRange::kUnbounded;
    double round_trip = OffsetRange::kUnbounded;
  };

  void follow_floor(double now, double apparent, double round_trip);

  std::array<Least, 3> periods_;  // the latest first
  // Since the way in last grew longer: its floor, and the quickest round trip that met it.
  double floor_ = OffsetRange::kUnbounded;
  double base_round_trip_ = OffsetRange::kUnbounded;
  double met_floor_at_ = 0;
  double low_ = -OffsetRange::kUnbounded;
  double low_at_ = 0;
  double fall_ = OffsetRange::kUnbounded;  // how much faster than crystals part the way in has lately fallen
  double period_began_ = 0;
  double clear_since_ = 0;
  double added_at_ = 0;
};

}  // namespace tidemesh
