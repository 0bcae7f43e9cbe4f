#pragma once

#include <array>
#include <optional>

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
  static constexpr size_t kLeastLevelPeriods = 5;

  // What one link says of one way.
  struct Vote {
    enum Kind : uint8_t { none, queued, level_so_far, idle };
    Kind kind = none;
    std::optional<Duration> rise;  // of the round trip's floor, if that is what is level
  };

  // The least movement of a floor that this many links can together tell from that jitter.
  static Duration resolution(Duration jitter, size_t links);
  // For how long a floor must stay within that, so that no transfer's queue would have.
  static size_t periods_to_resolve(Duration resolution);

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
  bool is_steady(size_t periods = kLeastLevelPeriods) const;
  bool is_mostly_queued() const;  // by its round trips
  // Jitter explains that much delay above a floor.
  bool is_near(Duration excess) const;
  // Most delays that way have lately been near their minimum.
  bool is_near_floor(Way way) const;
  // The least round trip of the latest whole period, on which the latest vote rests.
  Duration latest_floor() const { return round_trip_.floors.front(); }
  bool shows_idle(Way way, size_t periods = kLeastLevelPeriods) const;
  // A link that is one period short of showing it has a vote too, or the eldest would decide alone.
  Vote vote(Way way, size_t periods) const;

 private:
  static constexpr size_t kPeriods = 20;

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

  bool is_round_trip_level(size_t periods) const;
  bool is_one_way_level(Way way, size_t periods) const;

  Series round_trip_;
  Series first_few_;  // of each period's round trips: a floor lies lower the more timings have sought it
  size_t timings_ = 0;
  std::array<OneWay, 2> ways_;
  Duration base_{};
  Duration least_jitter_ = Duration::max();
  size_t periods_ = 0;
  Instant period_ends_ = kLongAgo;
};

}  // namespace tidemesh
