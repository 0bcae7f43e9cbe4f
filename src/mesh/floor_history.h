#pragma once

#include <array>

#include "base/time.h"
#include "mesh/corridor.h"

namespace tidemesh {

// A link's least delays in each of the latest few periods, and whether they show an idle line at both ends.
//
// An idle line has a hard floor, near which most delays lie. A queue stands only while some sender keeps it
// up, and that sender's window grows, is cut, and gives way to other traffic.
class FloorHistory {
 public:
  static constexpr Duration kPeriod = 1600ms;  // long enough for an idle link to be timed twice

  // `apparent` is as in LinkClock, and `queued` is what that returned.
  void add_one_way(Way way, Duration apparent, Duration queued);
  // `base` is the least that the link has seen on its present path, and `least_jitter` the least own_jitter()
  // of all this node's links. True if this has completed a period.
  bool add_round_trip(Instant now, Duration rtt, Duration base, Duration least_jitter);

  // The longest possible until it has been measured.
  Duration own_jitter() const;

  // Without what a moving queue adds to it.
  Duration jitter() const;
  // The round trip's floor has been level, and most round trips near the base.
  bool is_steady() const;
  // Most delays that way have lately been near their minimum.
  bool is_near_floor(Way way) const;
  bool shows_idle(Way way) const;

 private:
  static constexpr size_t kPeriods = 10;

  struct Series {
    std::array<Duration, kPeriods> floors{};  // newest first
    Duration least = Duration::max();         // in the present period
    float near_share = 1;

    void add(Duration delay, bool near);
    // From the highest to the lowest of the latest `periods`, with that slope for each period taken off.
    Duration spread(size_t periods, Duration slope) const;
  };
  struct OneWay : Series {
    Duration latest = Duration::max();
    Duration jitter{};  // the mean change from one timing to the next
    int changes = 0;
  };

  Duration tolerance() const;
  bool is_near(Duration excess) const;

  Series round_trip_;
  std::array<OneWay, 2> ways_;
  Duration base_{};
  Duration least_jitter_ = Duration::max();
  size_t periods_ = 0;
  Instant period_ends_ = kLongAgo;
};

}  // namespace tidemesh
