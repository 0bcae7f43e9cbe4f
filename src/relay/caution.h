#pragma once

#include "relay/delivery.h"

namespace tidemesh {

// Timings cannot tell a lopsided path from a wrong clock, so a ClockOffset takes both ways to be alike. This
// is what a viewer takes off a deadline in case they are not. See journal/bug-late-on-lopsided-paths.md.
//
// It is never less than nothing, and never more than the full proof takes. No wall clock, however wrong,
// can make a deadline longer than it is with none, or shorter than causality does.
struct Caution {
  Duration extra{};  // on top of the clock's margin
  DeadlineBasis basis = DeadlineBasis::timings;
};

// `clock` is from a source's to this host's.
Caution caution_for(const ClockOffset& clock, const DeliveryContext& context);

}  // namespace tidemesh
