#pragma once

#include "meeting/log.h"

// Replaced orders are kept, so a member who was away still learns that a chair had stopped its devices.
namespace tidemesh::meeting {

struct Stop {
  EntryId id = 0;
  bool microphone = false;
  bool camera = false;

  bool operator==(const Stop&) const = default;
};
// One for each way in which a chair has ever stopped this member, whether or not that is still in force. Its
// id is the sum of those orders' ids, so it is new after each.
std::vector<Stop> stops_of(const Log& log, const PeerId& id);

}  // namespace tidemesh::meeting
