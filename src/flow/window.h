#pragma once

#include <array>

#include "flow/records.h"

namespace tidemesh::flow {

// A bundle as a node keeps it.
struct Held {
  Number number = 0;
  bool late = false;
  Instant first_due = kLongAgo;  // these two are Dues, on this host's clock
  Instant last_due = kLongAgo;
  Bytes body;  // empty: the place is vacant
};

// The latest bundles of one flow: for joining records that were cut, for repair, and for combinations.
class Window {
 public:
  // At 500 bundles a second, that is a quarter of a second.
  static constexpr int kSize = 128;

  const Held* find(Number number) const {
    const Held& held = places_[number % kSize];
    return held.number == number && !held.body.empty() ? &held : nullptr;
  }
  // The place for that bundle. The caller fills it.
  Held& take(Number number) {
    Held& held = places_[number % kSize];
    held.number = number;
    return held;
  }
  void vacate(Number number) { places_[number % kSize].body.clear(); }

  // Adds to `sum` the combination's multiple of each of its parts that is here. Doing so twice undoes it.
  // Returns the parts that are not here.
  uint16_t add_parts(const Combination& combination, Bytes& sum) const;

 private:
  std::array<Held, kSize> places_;
};

// A bundle's weight in the combinations with that seed. Any n combinations of the same bundles make up for
// any n losses.
uint8_t weight_in(uint8_t seed, Number number);

}  // namespace tidemesh::flow
