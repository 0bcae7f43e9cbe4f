#include "control/price.h"

#include <algorithm>
#include <cmath>

namespace tidemesh {
namespace {

// Queues and bursts included. On relays of 10 Mbit/s that is about three quarters of their upload.
constexpr double kGoal = 0.9;
constexpr double kPriceAtGoal = 0.85;
// The price grows by e with each of these.
constexpr double kLoadPerE = 0.1;
// Past this it grows only in a straight line, so that in an overload all round nobody moves for noise.
constexpr double kSteepUntil = 1.02;
constexpr double kLoadPerDoubling = 0.3;

// Key frames come in bursts, which a thin uplink needs a larger share of itself to absorb.
constexpr double kBurstBytes = 20000;
constexpr double kLoadPerDeadlineOfQueue = 1.5;
// A queue grows without bound in an overload, and would then say nothing of how large that is.
constexpr double kMostForQueue = 0.15;

constexpr double kNegligiblePrice = 0.03;

}  // namespace

double load_goal() { return kGoal; }

double load_of(Rate needed, Rate capacity, Duration queue, Duration deadline) {
  const double for_queue = std::min(kLoadPerDeadlineOfQueue * to_ms(queue) / to_ms(deadline), kMostForQueue);
  const double for_bursts = std::min(kBurstBytes / capacity.bytes_in(deadline), 0.15);
  return needed / capacity + for_queue + for_bursts;
}

Cost price_at(double load) {
  const Cost steep = kPriceAtGoal * std::exp((std::min(load, kSteepUntil) - kGoal) / kLoadPerE);
  return steep * (1 + std::max(load - kSteepUntil, 0.0) / kLoadPerDoubling);
}

double load_at(Cost price) {
  const Cost knee = price_at(kSteepUntil);
  return price > knee ? kSteepUntil + kLoadPerDoubling * (price / knee - 1)
                      : kGoal + kLoadPerE * std::log(price / kPriceAtGoal);
}

double relative_price(double load, double load_of_peers) {
  return std::log((price_at(load) + kNegligiblePrice) / (price_at(load_of_peers) + kNegligiblePrice));
}

}  // namespace tidemesh
