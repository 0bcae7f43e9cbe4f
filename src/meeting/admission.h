#pragma once

#include "meeting/log.h"

// Who is in the meeting, as a function of the log.
namespace tidemesh::meeting {

enum class Standing : uint8_t { catching_up, admitted, waiting, locked_out, removed };

// Never catching_up, which only a node itself knows.
Standing standing_of(const Log& log, const PeerId& id, Date today);
// Whether that one order would let it in, whatever the other says and whether or not it has been removed.
bool passes_door(const Log& log, const PeerId& id, Date today);
bool passes_link(const Log& log, const PeerId& id, Date today);
// Null if there is none, or it has expired.
const Certificate* certificate_of(const Log& log, const PeerId& id, Date today);
// The entries from which the standing follows, each after those that it depends on. They are all that
// somebody who is not admitted is told.
std::vector<const Entry*> grounds_for(const Log& log, const PeerId& id);

DoorMode door_mode(const Log& log);
// The public half of the key in the newest link, if the first has been replaced.
std::optional<PeerId> current_ticket(const Log& log);

}  // namespace tidemesh::meeting
