#include "meeting/view.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {

Person person_of(const Log& log, const Member& member, bool is_guest, std::span<const PeerId> placed,
                 Date today) {
  const Certificate* certificate = certificate_of(log, member.id, today);
  Person person{.id = member.id,
                .name = certificate ? certificate->name : member.name,
                .chair = log.is_chair(member.id),
                .guest = is_guest,
                .vouched_until = certificate ? certificate->until : 0,
                .muted = is_muted(log, member.id),
                .camera = std::ranges::binary_search(placed, member.id),
                .place = place_of(log, member.id)};
  for (size_t kind = 0; kind < Signal::kKinds; ++kind)
    person.signals[kind] = signal_of(log, member, static_cast<Signal::Kind>(kind));
  if (is_guest) person.signals.set(static_cast<size_t>(Signal::Kind::present));
  return person;
}

Crowd crowd_of(const Log& log, const Roster& roster, const Present& present, Date today) {
  const Cameras cameras =
      place_cameras(log, present, places(log).value_or(SIZE_MAX), roster.missed_claimants());
  Crowd crowd{.hands = signalling(log, present, Signal::Kind::hand),
              .line = cameras.line,
              .recording = roster.recorders(),
              .spotlight = spotlight(log)};
  if (crowd.spotlight && !contains(present, *crowd.spotlight, &Member::id)) crowd.spotlight.reset();
  for (const Member* member : present) {
    crowd.people.push_back(person_of(log, *member, roster.is_guest(member->id), cameras.placed, today));
    crowd.people.back().extension = roster.extension_of(*member);
  }
  for (const PeerId& id : log.removed())
    crowd.removed.push_back({id, log.find({kTopic<Certificate>, id})->as<Removal>()->name});
  return crowd;
}

std::vector<Person> those_who_wait(const Log& log, const Present& outside, Date today) {
  std::vector<Person> waiting;
  for (const Member* member : outside) {
    if (const Admission admission = admission_at_door(log, *member, today);
        admission.standing == Standing::waiting)
      waiting.push_back({.id = member->id, .name = member->name, .doubt = admission.doubt});
  }
  return waiting;
}

}  // namespace tidemesh::meeting
