#include "meeting/gate.h"

namespace tidemesh::meeting {

Standing Footing::shown() const {
  const bool is_unsure = standing == Standing::admitted ? knowledge == Knowledge::lacking : may_be_in;
  return is_unsure ? Standing::catching_up : standing;
}

bool allows(const Footing& footing, Deed deed) {
  const bool is_admitted = footing.standing == Standing::admitted;
  const bool is_current = footing.knowledge == Knowledge::current;
  const bool is_in = footing.shown() == Standing::admitted;
  switch (deed) {
    case Deed::seat_guests:
      return is_admitted || footing.has_lapsed;
    case Deed::serve_guests:
      return is_in && footing.knowledge != Knowledge::damaged;
    case Deed::sign:
      return is_in;
    case Deed::serve_members:
      // A payload can pass on a link that is not up yet, and so before the node has noticed that it is back.
      return is_in && is_current && !footing.is_cut_off;
    case Deed::share_history:
      return is_in && is_current;
    case Deed::take_part:
      return is_in && footing.user == Standing::admitted;
    case Deed::watch:
      return footing.user == Standing::admitted;
    // Leaving waits only for the orders that there were when it began.
    case Deed::order:
      return !footing.is_leaving && is_in;
    case Deed::end_wait:
      return !footing.is_leaving && (is_in || (is_admitted && footing.is_held_up));
    case Deed::admit_host:
      return !footing.is_leaving && (is_in || (footing.has_lapsed && !footing.may_be_in));
    case Deed::witness:
      return is_current && footing.has_searched;
  }
  return false;
}

Result<> check(const Footing& footing, Deed deed) {
  if (allows(footing, deed)) return {};
  if (footing.is_leaving && deed >= Deed::order && deed <= Deed::admit_host)
    return fail("this node is leaving the meeting; join again to give that order");
  if (footing.shown() != Standing::admitted) return check_standing(footing.shown());
  const bool is_users = deed == Deed::take_part || deed == Deed::watch;
  return check_standing(is_users ? footing.user : Standing::catching_up);
}

Result<> check_standing(Standing standing) {
  switch (standing) {
    case Standing::admitted:
      return {};
    case Standing::catching_up:
      return fail("this node is still catching up with the meeting; try again in a moment");
    case Standing::waiting:
      return fail("you are in the waiting room; a chair must admit you first");
    case Standing::locked_out:
      return fail("the meeting is locked; ask a chair to admit you");
    case Standing::removed:
      break;
  }
  return fail("a chair has removed you from this meeting");
}

}  // namespace tidemesh::meeting
