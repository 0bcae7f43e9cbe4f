#pragma once

#include <span>

#include "meeting/past.h"

namespace tidemesh::meeting {

// One visit: a row of the attendance.
struct Attendee {
  enum class End : uint8_t {
    unknown,     // nothing has been heard of its end, so `left` is zero
    present,     // the same
    left,        // at exactly that time
    last_heard,  // it may have gone on beyond a cut
    admitted,    // an order let its person in then, and the next row has the rest
  };
  PeerId id;
  std::string name;
  Date arrived = 0;
  Date left = 0;
  End end = End::unknown;
  bool vouched = false;
  bool admitted = true;             // throughout
  Witness witness = Witness::link;  // of when it was last heard

  Date until() const { return end == End::present ? kLatestDate : std::max(arrived, left); }
  // For vouching. With no end, it may have lasted as long as any call.
  When latest_end() const { return {until(), end == End::unknown ? arrived + kDay / 2 : until()}; }
};

// Whether that key was in the call before `since`, and had not left by `date`. The visits are by their
// arrival.
bool has_stayed(std::span<const Attendee> visits, const PeerId& id, Date since, Date date);

}  // namespace tidemesh::meeting
