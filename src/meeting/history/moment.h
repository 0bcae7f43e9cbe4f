#pragma once

#include "base/time.h"
#include "meeting/kinds.h"

namespace tidemesh::meeting {

// When something of the history is written.
struct HistoryMoment {
  Instant now;
  Date own = 0;   // by this node's wall clock
  Date date = 0;  // by the members', which is what is written down

  Date date_of(Instant then) const { return date - std::min(date, static_cast<Date>((now - then) / 1ms)); }
};

}  // namespace tidemesh::meeting
