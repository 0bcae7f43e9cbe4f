#pragma once

#include "meeting/log.h"

// The log holds only the latest order on each thing, so a member who was away could miss that a chair had
// stopped its devices. So the latest stop is kept too, and travels with whatever has taken its place.
namespace tidemesh::meeting {

// It mutes, bars a camera, or removes.
bool is_stop(const Entry& order);

struct Stop {
  EntryId id = 0;
  bool microphone = false;  // neither, if it passed a chair by
  bool camera = false;

  bool operator==(const Stop&) const = default;
};
// The stamp of the latest muting of everybody, if that passed this chair by and a later order has taken its
// place. The log keeps no earlier terms, so an appointment or a dismissal says so for good.
std::optional<Stamp> muting_outlived_by(const Log& log, const PeerId& id, Date today);
// The latest of each kind about this member or everybody, whether or not it is still in force.
std::vector<Stop> stops_of(const Log& log, const PeerId& id, Date today);

}  // namespace tidemesh::meeting
