#pragma once

#include <cstddef>

#include "base/time.h"

// One rule for every byte that is sent in case another is lost or late: send it if the misses that it is
// expected to prevent are worth more than the byte at the uplink's price. journal/one-allocator.md has
// the formulas.
namespace tidemesh {

// Harm and cost are added together, so both are counted in typical symbols on a half-full uplink.
using Harm = double;

// What one more typical symbol costs on an uplink at this load. It delays what others are waiting for, so the
// cost grows with their loss weights too: when everybody is missing frames, nobody gets more for it.
Harm symbol_price(double load, double usual_loss_weight);
// A record of this size, in typical symbols.
double size_in_symbols(size_t bytes);
// How much more than a typical frame's this one's loss matters.
double importance_of(bool key_frame, int layer);

// Symbols that are coded together, so that any repair symbol makes up for any one of them.
struct Block {
  double symbols = 0;
  double paths = 1;          // that they are spread over
  double loss = 0;           // the share of datagrams lost
  double persistence = 0;    // the chance that a datagram is lost if the one before it on its path was
  bool second_path = false;  // repair symbols take other paths than these
};

// The number r that makes r + worth * P(more than r are lost) least. `worth` is the harm of falling short,
// over the cost of one repair symbol.
size_t repair_symbols(const Block& block, double worth);

// What a subscriber can still do about a frame that falls short. Times are the frame's ages.
struct Recourse {
  Duration due{};         // when its last symbol should arrive
  Duration first_ask{};   // when the subscriber asks for repair
  Duration last_ask{};    // after which it does not
  Duration round_trip{};  // of a request
  Duration onward{};      // from the subscriber to the furthest of those that depend on it
  double loss = 0;        // these two as in Block
  double persistence = 0;
  Duration mixes_within{};  // how soon cross-stream repair symbols make up for a loss; zero if none do
  Duration clock_doubt{};   // what the subscriber takes off its deadline for its clock
};

// What a frame's delay costs one viewer whose loss weight is 1.
class Redundancy {
 public:
  // `usable` is the deadline, less what receivers take off for their clocks.
  constexpr explicit Redundancy(Duration usable) : usable_(usable) {}

  // Of a frame that is expected to be complete at this age.
  Harm harm_at(Duration age) const;
  // Of a frame that falls short, beyond what it would have cost anyway.
  Harm harm_of_shortfall(const Recourse& recourse) const;

  // How long after a frame is due to ask for it, in mean deviations of its symbols' ages. Asking sooner
  // leaves more time for repair, but more of what is asked for is only slow. `worth` is the subscriber's loss
  // weight times its dependents, over the symbol price.
  double deviations_to_wait(Recourse recourse, Duration deviation, double worth) const;

 private:
  Duration usable_;
};

}  // namespace tidemesh
