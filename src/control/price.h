#pragma once

#include "base/rate.h"

// One price for each uplink, high when its upload is scarce. docs/rates.md has the formulas and a plot.
namespace tidemesh {

// Prices and delays are added together, so both are counted in deadlines: 0.1 is 15 ms of 150.
using Cost = double;

// The load that rates are cut to, once moving load has failed to bring an uplink below it.
double load_goal();

// How full an uplink is, where 1 is full: the share of it that is needed, plus a share for its queue.
double load_of(Rate needed, Rate capacity, Duration queue, Duration deadline);

// Of one copy of a camera. It is next to nothing up to half load, and outweighs any usable detour at the
// goal.
Cost price_at(double load);
double load_at(Cost price);

// How much dearer one uplink is than its peers, on a scale on which 1 is worth acting on. Reports of load are
// noisy and late, so a difference counts only in proportion to the prices themselves.
double relative_price(double load, double load_of_peers);

}  // namespace tidemesh
