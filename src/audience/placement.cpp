#include "audience/placement.h"

#include "wire/keys.h"

namespace tidemesh::audience {
namespace {

Plan::Assignment assignment_in(const Plan& plan, Name name) {
  const auto found = plan.assigned.find(name);
  return found == plan.assigned.end() ? Plan::Assignment{} : found->second;
}

bool allows(const Plan& plan, Name name, RoomNumber room, bool is_chair) {
  if (room == kAllRooms) return is_chair && !plan.rooms.empty();
  return room == kMainRoom ||
         (room <= plan.rooms.size() && (is_chair || plan.is_free || room == assignment_in(plan, name).room));
}

}  // namespace

Name name_of(const PeerId& id) { return Reader{id.key}.u64(); }

AudienceId channel_of(const std::string& language) {
  const Key hash = derive_key({}, "tidemesh 1 channel " + language);
  return audience_from(Reader{hash}.u64(), kChannelMark);
}

// Whoever has chosen to go is never put back by a choice that turns out not to be allowed.
Placement::Seat Placement::seat_for(Instant now, Name name, const Wish& wish) const {
  const Plan::Assignment assignment = assignment_in(plan_, name);
  const bool has_chosen = wish.plan == plan_.id && wish.after >= assignment.number;
  RoomNumber room = has_chosen ? wish.room : assignment.room;
  if (!allows(plan_, name, room, wish.is_chair)) room = kMainRoom;
  return {is_working_group(room) ? audience_from(plan_.id, room) : AudienceId{room}, now, wish.language};
}

bool Placement::put(Name name, Seat seat) {
  Seat& held = seats_[name];
  const bool has_moved = held.audience != seat.audience;
  const bool has_changed = has_moved || held.language != seat.language;
  if (has_moved) {
    ++editions_[held.audience];
    ++editions_[seat.audience];
  } else {
    seat.since = held.since;
  }
  held = std::move(seat);
  if (held.audience == AudienceId::main_room && held.language.empty()) seats_.erase(name);
  return has_changed;
}

bool Placement::set_plan(Instant now, Plan plan, const std::map<PeerId, Wish>& wishes) {
  bool has_changed = plan.id != plan_.id || plan.interpreters != plan_.interpreters;
  if (plan.id != plan_.id) editions_.clear();
  plan_ = std::move(plan);
  std::map<Name, Wish> everybody;
  for (const auto& [name, seat] : seats_) everybody[name];
  for (const auto& [name, assignment] : plan_.assigned) everybody[name];
  for (const auto& [id, wish] : wishes) everybody[name_of(id)] = wish;
  for (const auto& [name, wish] : everybody) has_changed |= put(name, seat_for(now, name, wish));
  return has_changed;
}

bool Placement::set_wish(Instant now, const PeerId& id, const Wish& wish) {
  return put(name_of(id), seat_for(now, name_of(id), wish));
}

const Placement::Seat& Placement::seat_of(const PeerId& id) const {
  static const Seat usual;
  const auto found = seats_.find(name_of(id));
  return found == seats_.end() ? usual : found->second;
}

Plan::Assignment Placement::assignment_of(const PeerId& id) const {
  return assignment_in(plan_, name_of(id));
}

bool Placement::may_enter(const PeerId& id, RoomNumber room, bool is_chair) const {
  return allows(plan_, name_of(id), room, is_chair);
}

RoomNumber Placement::room_of(const PeerId& id) const {
  return static_cast<RoomNumber>(seat_of(id).audience);
}

const std::string& Placement::language_of(const PeerId& id) const { return seat_of(id).language; }

AudienceId Placement::company_of(const PeerId& id) const {
  const AudienceId audience = seat_of(id).audience;
  return is_closed(audience) ? audience : AudienceId::main_room;
}

// An interpreter who goes into a working group speaks there like anybody.
AudienceId Placement::audience_of(const PeerId& speaker) const {
  const AudienceId audience = seat_of(speaker).audience;
  const auto language = plan_.interpreters.find(speaker);
  const bool interprets = audience == AudienceId::main_room && language != plan_.interpreters.end();
  return interprets ? channel_of(language->second) : audience;
}

bool Placement::hears(const PeerId& listener, AudienceId audience) const {
  const AudienceId company = company_of(listener);
  if (is_heard_in(company, audience)) return true;
  const std::string& language = language_of(listener);
  return company == AudienceId::main_room && !language.empty() && audience == channel_of(language);
}

bool Placement::may_have_key(const PeerId& listener, AudienceId audience, Instant drawn_at) const {
  const Seat& seat = seat_of(listener);
  return !is_closed(audience) || (seat.audience == audience && seat.since <= drawn_at);
}

uint64_t Placement::edition_of(AudienceId audience) const {
  const auto found = editions_.find(audience);
  return is_closed(audience) && found != editions_.end() ? found->second : 0;
}

}  // namespace tidemesh::audience
