// The part of Meeting that tells a person how it stands.

#include "meeting/meeting.h"

namespace tidemesh::meeting {

// A node that is catching up cannot tell whether its guest is still in the meeting.
bool Meeting::is_inside(Instant now, const Member* guest) const {
  return (guest ? may(now, Deed::serve_guests) : is_admitted() && !user_is_out_) &&
         standing((guest ? *guest : self()).id) == Standing::admitted;
}

MemberStatus Meeting::status_of(const Member& member) const {
  const std::string* vouched = vouched_name(member.id);
  return {member.id, vouched ? *vouched : member.name, member.camera && may_send(member, Track::video),
          member.microphone && may_send(member, Track::speech)};
}

std::vector<Person> Meeting::guests_without_room() const {
  std::vector<Person> guests;
  for (const auto& [id, latest] : guests_.latest) {
    if (latest.stage == Hosting::Stage::no_room) guests.push_back({id, latest.pass.name});
  }
  return guests;
}

Crowd Meeting::crowd(const Present& people) const {
  Crowd crowd = crowd_of(log_, roster_, people, certificate_date());
  crowd.waiting = those_who_wait(log_, roster_.outside(), certificate_date());
  crowd.no_room = guests_without_room();
  for (const Member* node : roster_.relays())
    crowd.relays.push_back({.id = node->id, .name = node->name, .chair = log_.is_chair(node->id)});
  crowd.head_count = head_count();
  for (Person& person : crowd.people) person.room = placement_.room_of(person.id);
  return crowd;
}

View Meeting::view_without_crowd(Instant now, const Member* guest) const {
  View view;
  if (const auto* title = log_.find<Title>(); title && !(guest && log_.is_removed(guest->id)))
    view.title = title->text;
  view.standing = shown_to(now, guest);
  view.door = door_mode(log_);
  view.all_muted = all_muted(log_);
  view.places = places(log_);
  if (const auto named = captioning(log_); named && is_inside(now, guest)) view.captioner = named->who;
  if (is_inside(now, guest)) view.spotlit = spotlight(log_);
  view.joined = guest || is_joined();
  view.streaming = roster_.streamers();
  add_history_to(view, now, is_inside(now, guest));
  add_orders_to(view, guest);
  const PeerId& viewer = (guest ? *guest : self()).id;
  // Who keeps concerns others only while a majority is lacking.
  if (is_inside(now, guest) && (shown_quorum_.state != Quorum::State::here || log_.is_chair(viewer)))
    view.quorum = shown_quorum_;
  view.order_copies = history_.custody().fewest_copies(viewer);
  if (const EntryId line = history_.last_caption_by(viewer); line != 0) {
    const std::optional<size_t> copies = history_.copies(line);
    view.captions_pending = !copies && shown_quorum_.state != Quorum::State::here;
    if (copies ? *copies < Custody::kCopies : view.captions_pending) view.caption_copies = copies.value_or(0);
  }
  if (is_inside(now, guest)) view.votes = teller_.shown_to(viewer);
  if (is_inside(now, guest) && !placement_.is_plain()) view.rooms = rooms_for(viewer);
  view.votes_complete =
      !view.votes.empty() && view.attendance_complete &&
      std::ranges::none_of(view.votes, [](const Vote& each) { return each.is_withheld && !each.closed; });
  return view;
}

View Meeting::view(Instant now, const Member* guest) const {
  const Member& viewer = guest ? *guest : self();
  const bool inside = is_inside(now, guest);
  Present people = inside ? present() : Present{};
  std::erase_if(people, [&](const Member* each) { return each->id == viewer.id; });
  people.insert(people.begin(), &viewer);
  View view = view_without_crowd(now, guest);
  static_cast<Crowd&>(view) = inside ? crowd(people) : crowd_of(log_, roster_, people, certificate_date());
  check_attendance(view, inside);
  if (inside) narrow_to_room(view, viewer.id);
  if (guest && !inside) view.removed.clear();
  if (!log_.is_chair(viewer.id)) return view;
  if (!is_admitted() && may(now, Deed::admit_host))
    view.waiting.push_back({.id = self().id, .name = self().name});
  for (Person& person : view.people)
    person.let_in_by = admission_of(log_, person.id, certificate_date()).let_in_by;
  return view;
}

View Meeting::lobby() const {
  View view;
  if (const auto* title = log_.find<Title>()) view.title = title->text;
  view.door = door_mode(log_);
  view.people = {Person{}};
  view.joined = false;
  view.people_partial = !serves_guests() || view.door != DoorMode::open || current_ticket(log_);
  if (view.people_partial) return view;
  view.recording = roster_.recorders();
  view.streaming = roster_.streamers();
  view.head_count = head_count();
  return view;
}

}  // namespace tidemesh::meeting
