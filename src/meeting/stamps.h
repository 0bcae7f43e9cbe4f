#pragma once

#include "base/result.h"
#include "meeting/log.h"

// How an order is stamped. It follows only the orders that it overrules, so a wrong date in one order does
// not spread to those about other things.
namespace tidemesh::meeting {

// No clock is this wrong. A chair who went beyond it wanted orders that nobody could overrule.
inline constexpr Stamp kWildStamp = kLatestStamp / 2;
// The line moves on with the date, and faster than chairs can give orders. So one that overrules an order
// just short of it does not cross it.
inline bool is_wild(Stamp stamp, Date today) { return stamp > kWildStamp + today; }

// A chair may sign a page of a roll again, each time with the next stamp. An order that overrules a roll
// leaves this much room, so that no such correction overtakes it.
inline constexpr Stamp kRoomForCorrections = 32;

// That of the appointment which a holder of the organiser's key gives itself unasked.
inline constexpr Stamp kFirstAppointment = 1;
// For an order that `signer` gives now, with that stamp. See Entry::term.
Stamp term_for(const Log& log, const PeerId& signer, const Body& order, Stamp stamp);

// The orders in the log that this one has to come after in order to have its full effect.
std::vector<const Entry*> rivals_of(const Log& log, const Body& order);
// One stamp for all the orders of one action by that chair: its date, or just after the latest rival.
Result<Stamp> stamp_for(const Log& log, const PeerId& chair, const std::vector<Body>& orders, Date today);

}  // namespace tidemesh::meeting
