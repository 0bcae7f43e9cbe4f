#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "mesh/corridor.h"
#include "mesh/quick_fall.h"

namespace tidemesh {

// Where a link's clock offset must lie, since no datagram arrives before it is sent. This assumes nothing of
// the network, and of the two clocks only that they drift by no more than crystals do, or than they have been
// seen to.
class CausalBounds {
 public:
  // `apparent` is arrival less sending, each on its own host's clock; `at` is when it passed this host.
  // `jitter` is the mean change from one timing to the next.
  void add(Way way, Instant at, Duration apparent, Duration jitter);
  // One of the clocks has jumped, or so it seems when they run away. What was seen of their drift stands.
  void restart() { bounds_ = {}; }

  // Each needs a timing of its way.
  Duration least(Instant now) const { return -as_of(bounds_[index(Way::out)], now); }
  Duration most(Instant now) const { return as_of(bounds_[index(Way::in)], now); }

  // The clocks part faster than any two crystals, as a virtual machine's may. No estimate can follow that.
  bool runs_away() const { return most_drift_ > OffsetRange::kMostDrift; }
  double runaway_drift() const { return most_drift_; }
  // They have been seen to drift as crystals do, for long enough to forget any runaway.
  bool keeps_time() const;
  // They may do so, for all that is known: neither way's floor has been seen to keep level. Seeing a runaway
  // takes seconds of a calm link, and frames must not be late meanwhile.
  bool is_in_doubt() const { return doubted_drift_ > 0; }
  double most_drift() const { return std::max(most_drift_, doubted_drift_); }
  // The peer says that its clock runs away. A link that opened behind a queue cannot see that for itself.
  void allow_for(double drift);
  // The offset has fallen faster than was thought possible. What was seen of the drift before counts no more.
  void doubt_afresh();

 private:
  // Two clocks, each five times as far out as a crystal can be.
  static constexpr double kUntriedDrift = 0.01;

  struct Timed {
    Duration apparent{};
    Instant at = kLongAgo;
  };
  // Periods in a row that ended with more drift than crystals have.
  struct Streak {
    int periods = 0;
    double total_drift = 0;
  };
  using BothWays = std::array<Timed, 2>;

  Duration as_of(const Timed& bound, Instant now) const;
  std::optional<double> drift() const;
  void review_doubt(Duration jitter);
  void watch_for_quick_fall(Way way, Instant at, Duration apparent, Duration jitter);
  void end_period(Duration jitter);

  BothWays bounds_;
  std::optional<QuickFall::Timing> latest_in_;
  QuickFall quick_fall_{kUntriedDrift};
  double most_drift_ = OffsetRange::kMostDrift;
  double doubted_drift_ = kUntriedDrift;
  int stale_periods_ = 0;  // that must end before all of `floors_` are from after doubt_afresh()
  int level_periods_ = 0;  // in a row, in which either way kept level
  Instant period_began_ = kLongAgo;
  std::array<BothWays, 4> floors_;  // of the last few periods, ending with this one
  BothWays first_floors_;
  Streak streak_;
  bool ran_ = false;  // in the period before
  int steady_ = 0;    // periods in a row in which they were seen to drift as crystals do
};

}  // namespace tidemesh
