#pragma once

#include "base/result.h"
#include "meeting/action.h"
#include "meeting/sightings.h"

namespace tidemesh::meeting {

// What a chair's node knows as it turns an action into orders.
struct Situation {
  const Log& log;
  Present present;  // this node first
  Present outside;
  Date today;
  PeerId next_ticket;  // for a new link
  Seen seen;
  std::set<PeerId> ghosts{};  // of those present, who are taken to be absent
};

// Somebody who dropped out of today's meeting without a goodbye is still in it.
inline constexpr Date kLongestMeeting = 12 * kHour;

bool has_roll(const Action& action);

// One that leaves void what is void.
Appointment appointment_of(const Log& log, const PeerId& id);

// The orders that carry out a chair's or the organiser's action, or why it makes no sense.
Result<std::vector<Body>> draft_orders(const Situation& situation, const Action& action);

}  // namespace tidemesh::meeting
