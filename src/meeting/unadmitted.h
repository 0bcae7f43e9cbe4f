#pragma once

#include "meeting/history/attendance.h"
#include "meeting/log.h"

// Visits that an order should have prevented, and that a member who had missed it allowed. Dates decide which
// they are, but only for a mark in the attendance.
namespace tidemesh::meeting {

// Those whom that issuer badged after a closing that it had missed, and of whom nobody has said so yet.
std::vector<Unadmitted> find_unadmitted(const Log& log, const Attendance& attendance, const PeerId& issuer,
                                        Date today);

// Those who have given badges after a closing that is in force, and not under it.
std::vector<PeerId> late_issuers(const Log& log);

// Marks those rows, and the visits that began or went on while their person was removed. One that went on
// after an order had let its person in becomes two.
void mark_unadmitted(std::vector<Attendee>& rows, const Ledger& orders, const Attendance& attendance);

}  // namespace tidemesh::meeting
