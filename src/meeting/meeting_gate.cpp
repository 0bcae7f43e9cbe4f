// The part of Meeting that finds this node's footing, for the rule in gate.h.

#include "meeting/absence.h"
#include "meeting/meeting.h"

namespace tidemesh::meeting {

Knowledge Meeting::knowledge(Instant now) const {
  if (catch_up_.done()) return Knowledge::current;
  if (!mesh_.linked().empty() || !catch_up_.is_alone(now)) return Knowledge::lacking;
  return history_.may_lack_orders() ? Knowledge::damaged : Knowledge::alone;
}

Footing Meeting::footing(Instant now) const {
  const Freshness& freshness = replicator_.freshness();
  Footing footing{.standing = own_standing_,
                  .knowledge = knowledge(now),
                  .has_searched = catch_up_.has_searched(now),
                  .is_cut_off = freshness.is_cut_off(),
                  .is_held_up = catch_up_.is_held_up(now) || catch_up_.is_stuck(now),
                  .is_leaving = replicator_.parting().has_begun(),
                  .user = user_is_out_ ? standing_at_door(log_) : Standing::admitted};
  if (is_admitted()) return footing;
  const PeerId& self = mesh_.self().id;
  footing.may_be_in =
      freshness.may_have_been_admitted(now) ||
      (grace_.for_roll && admission_of(log_, self, certificate_date()).doubt == Doubt::roll_missing);
  footing.has_lapsed = is_relay_ && log_.find<Certificate>(self) != nullptr;
  return footing;
}

// Also once the node itself is out, since it has what was said while it stayed for its callers.
bool Meeting::has_door_closed_on_user() const {
  return user_is_out_since(log_, mesh_.self().id, certificate_date()).has_value();
}

Standing Meeting::shown_to(Instant now, const Member* guest) const {
  const Footing own = footing(now);
  if (own.shown() == Standing::catching_up) return Standing::catching_up;
  if (guest == nullptr) return std::max(own.user, own.standing);
  if (own.knowledge == Knowledge::damaged) return Standing::catching_up;
  // They wait with their host, but for one who can admit it.
  const bool must_wait = own.has_lapsed && !log_.is_chair(guest->id);
  return std::max(standing(guest->id), must_wait ? Standing::waiting : Standing::admitted);
}

}  // namespace tidemesh::meeting
