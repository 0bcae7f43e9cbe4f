#pragma once

#include "relay/delivery.h"

namespace tidemesh {

// What a viewer goes by. Timings cannot tell a lopsided path from a wrong clock, so links take both ways to
// be alike. This adds to their `unevenness` what only the path's two ends can know. No wall clock, however
// wrong, can make a deadline longer than it is with none, or shorter than causality does.
// See journal/bug-late-on-lopsided-paths.md.
struct Caution {
  ClockInterval clock;
  DeadlineBasis basis = DeadlineBasis::timings;
};

// `clock` is from a source's to this host's, and `wall_leads` are that source's.
Caution caution_for(ClockInterval clock, const WallLeads& wall_leads, const DeliveryContext& context);

}  // namespace tidemesh
