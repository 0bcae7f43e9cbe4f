#pragma once

#include <boost/container/small_vector.hpp>

#include "flow/records.h"

namespace tidemesh::flow {

// The bundles that a viewer lacks of one flow, and when to ask its parent for each.
//
// A gap shows as soon as a later bundle comes. It is asked for once it has outlasted the link's reordering,
// unless the parent says that it lacks that bundle too.
class Gaps {
 public:
  // A gap is given up after `lifetime`.
  explicit Gaps(Duration lifetime) : lifetime_(lifetime) {}

  // The parent has sent every bundle from `first` to `last`, or lacks it, and none of them is here.
  void open(Instant arrived, Number first, Number last);
  // `overtaken`: it was not repaired, so it shows how far this link reorders.
  void fill(Instant arrived, Number number, bool overtaken);
  // What the parent said with that bundle: see Bundle::awaited.
  void hear(Instant arrived, Number number, uint32_t awaited);
  // What this node says, as a relay.
  uint32_t before(Number number) const;

  // The numbers to ask for now, if any. Call at next_wake().
  Nack poll(Instant now, Duration round_trip);
  Instant next_wake() const;

  bool empty() const { return gaps_.empty(); }
  // Some gap has been open for longer than one repair should take.
  bool is_stuck(Instant now, Duration round_trip) const;

 private:
  struct Gap {
    Number number;
    Instant opened;
    Instant ask_at;
    bool awaited = false;  // by the parent, at present
    bool was_awaited = false;
    int asks = 0;
  };

  const Duration lifetime_;
  boost::container::small_vector<Gap, 4> gaps_;  // the oldest first
  Duration reordering_ = 2ms;                    // nearly the most that has lately been seen
};

}  // namespace tidemesh::flow
