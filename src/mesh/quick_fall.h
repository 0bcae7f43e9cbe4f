#pragma once

#include <optional>

#include "mesh/corridor.h"

namespace tidemesh {

// Sees within two round trips that a link's offset falls faster than is allowed for. The floors take seconds
// to show that. See journal/bug-runaway-clock.md.
//
// An earlier way out and a later way in add up to a round trip, less what the offset has fallen between them.
// No queue can make that sum shorter than the shortest round trip. All is in milliseconds.
class QuickFall {
 public:
  struct Timing {
    double at;
    double apparent;
  };

  explicit QuickFall(double allowed_drift) : allowed_drift_(allowed_drift) {}

  // Takes the two ways of one round trip, and each way's mean change. Returns the drift, if it is too much.
  std::optional<double> add(Timing out, Timing in, double jitter);

 private:
  void add_round_trip(double round_trip);
  double noise(double jitter) const;

  double allowed_drift_;
  double round_trips_ = 0;
  double least_round_trip_ = OffsetRange::kUnbounded;
  double latest_round_trip_ = 0;
  double mean_change_ = 0;                           // of the round trip
  Timing quickest_out_{0, OffsetRange::kUnbounded};  // for its age, and since the offset was seen to fall
  double fell_at_ = -OffsetRange::kUnbounded;
};

}  // namespace tidemesh
