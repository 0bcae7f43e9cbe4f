#pragma once

#include "meeting/log.h"

// Anybody can say that it has more orders. A chair's tally proves that there are more, in a few bytes that
// travel with the claim. So an honest member whose orders are slow to come is not mistaken for a liar.
namespace tidemesh::meeting {

class Tallies {
 public:
  explicit Tallies(const Log& log) : log_(log) {}

  // Of the orders in the log.
  const Tally& own() const;
  // Of the tallies in the log, a chair's whose orders are all there too, or null. They take turns, since the
  // receiver may not know of every chair.
  const Entry* next_to_show();

  // Whether a chair has signed for an order that the log lacks. These do not check the signature.
  bool proves_more(const Entry& tally) const;
  // The same, for an order that shuts somebody out.
  bool proves_more_barriers(const Entry& tally) const;

 private:
  const Log& log_;
  mutable Tally own_;
  mutable uint64_t own_hash_ = 0;  // of the orders that it was taken of
  size_t shown_ = 0;
};

// Whether `more` counts an order that `less` does not.
bool exceeds(const Tally& more, const Tally& less);

}  // namespace tidemesh::meeting
