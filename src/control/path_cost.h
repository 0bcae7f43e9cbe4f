#pragma once

#include "control/price.h"

// What it costs a subscriber to take a stream by some path, and when it should move to a cheaper one.
namespace tidemesh {

struct PathTerms {
  Duration arrival{};     // the age of a typical frame when the last of the subscriber's viewers has it
  Duration round_trip{};  // of a request for repair; zero if the path comes with parity instead
  Cost price = 0;         // of the upload that it takes, for each of those viewers
  double stalls = 0;      // the share of the time that it holds frames up
};

// Its delay plus its price. Delay weighs steeply as frames near their deadline, so those with the least time
// get the quickest paths, and those with time to spare go round.
Cost cost_of(const PathTerms& path, Duration deadline);

// What a move would save, less a dead band for noise and for the move itself. Not worth making unless above
// zero.
Cost gain_of(const PathTerms& from, const PathTerms& to, Duration deadline);

// Everybody sees the same gain at the same time, and sees the effect of the others' moves only later. So each
// moves with about the chance that would, if all did, close part of the gap between the two loads.
double chance_of_moving(const PathTerms& from, const PathTerms& to, Duration deadline);

}  // namespace tidemesh
