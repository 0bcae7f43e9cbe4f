#pragma once

#include "meeting/floor.h"

namespace tidemesh::meeting {

// One run of one member's node.
struct Attendee {
  PeerId id;
  RunTag run{};
  std::string name;
  bool vouched = false;
  Date arrived = 0;
  Date left = 0;  // zero if it is still there, or nobody saw it go
  bool said_goodbye = false;
};

// In the order of their arrival.
std::vector<Attendee> attendance(const Log& log, const Present& present, Date today);

// Whether it falls to `self` to record that this member has gone: it is the next by key of those present.
bool is_witness(const PeerId& self, const PeerId& gone, const Present& present);

}  // namespace tidemesh::meeting
