#pragma once

#include <set>

#include "meeting/kinds.h"

namespace tidemesh::meeting {

// When the meeting's calls were. A call lasts until a whole half hour of the clock has passed with nobody in.
// So a break of under 30 minutes never ends one, and a break of an hour always does.
class Calls {
 public:
  static constexpr Date kSlot = kHour / 2;
  // A call reaches no further than this from a visit, so made-up visits cannot join one day to the next.
  static constexpr Date kReach = 6 * kHour;

  struct Span {
    Date from = 0;
    Date until = 0;  // the first date after it

    auto operator<=>(const Span&) const = default;
  };

  // Somebody was in from then to then. Of a node that is left on for days, only the two ends count.
  void note(Date from, Date until);
  // The call or calls of such a visit.
  Span around(Date from, Date until) const;
  // Goes up whenever that may have changed.
  uint64_t version() const { return slots_.size(); }

 private:
  std::set<uint64_t> slots_;
};

}  // namespace tidemesh::meeting
