#pragma once

#include "meeting/clearance.h"
#include "mesh/peer.h"

// Who is in the meeting, as a function of the log.
namespace tidemesh::meeting {

enum class Standing : uint8_t { catching_up, admitted, waiting, locked_out, removed };

struct Admission {
  Standing standing = Standing::admitted;  // never catching_up, which only a node itself knows
  Doubt doubt = Doubt::none;
  bool may_have_just_come = false;    // its badge, or its issuer's timing of that, may be on its way
  bool awaits_page = false;           // nothing else keeps it out, and it may well be on that page
  std::optional<PeerId> let_in_by{};  // if it is in by a late badge
};
Admission admission_of(const Log& log, const PeerId& id, Date today);
// Of one of Roster::outside(). The key of a node that stays for its callers is in, where its user is not.
Admission admission_at_door(const Log& log, const Member& member, Date today);
// Of somebody whom a closed door keeps out.
Standing standing_at_door(const Log& log);
inline Standing standing_of(const Log& log, const PeerId& id, Date today) {
  return admission_of(log, id, today).standing;
}
// It chairs or is vouched for, so no closing concerns it. A certificate that runs out during a stay lasts for
// the rest of that, up to kLongestMeeting.
bool is_exempt(const Log& log, const PeerId& id, Date today);
// Its certificate has run out so lately that a badge decides whether it still counts.
bool may_be_in_overtime(const Log& log, const PeerId& id, Date today);
// The certificates that no longer pass the closings in force.
size_t count_lapsed(const Log& log, Date today);
// Null if there is none, or it has expired.
const Certificate* certificate_of(const Log& log, const PeerId& id, Date today);
// The entries from which the standing follows, each after those that it depends on. They are all that
// somebody who is not admitted is told.
std::vector<const Entry*> grounds_for(const Log& log, const PeerId& id, Date today);
// The same for whether it is in, heard and seen, but only the orders. A guest carries them from host to host.
std::vector<const Entry*> orders_about(const Log& log, const PeerId& id, Date today);

// For its goodbye: the door's live closings, unless they shut it out.
std::vector<EntryId> closings_cleared(const Log& log, const PeerId& id, Date today);

DoorMode door_mode(const Log& log);
// The public half of the key in the newest link, if the first has been replaced.
std::optional<PeerId> current_ticket(const Log& log);
// A member shows one ticket at a time. Whether that one may take the place of the one that it has shown:
// never that of a link which is known to be older.
bool may_show_ticket(const Log& log, const PeerId& member, const PeerId& key);
// Some order in force keeps strangers out.
bool is_closed(const Log& log);
// The removals and closings in force, sorted by id. Whoever holds them all and finds a key admitted may hand
// it what was meant only for those whom they admit.
std::vector<const Entry*> barriers_in_force(const Log& log);

}  // namespace tidemesh::meeting
