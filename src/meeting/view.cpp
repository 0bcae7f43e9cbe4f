#include "meeting/view.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

Person person_of(const Log& log, const Member& member, const Cameras& cameras, Date today) {
  const Certificate* certificate = certificate_of(log, member.id, today);
  Person person{.id = member.id,
                .name = certificate ? certificate->name : member.name,
                .chair = log.is_chair(member.id),
                .vouched_until = certificate ? certificate->until : 0,
                .muted = is_muted(log, member.id),
                .camera = std::ranges::binary_search(cameras.placed, member.id),
                .place = place_of(log, member.id)};
  for (size_t kind = 0; kind < Signal::kKinds; ++kind)
    person.signals[kind] = signal_of(log, member, static_cast<Signal::Kind>(kind));
  return person;
}

}  // namespace

View view_of(const Log& log, const Present& present, const Present& outside, Date today) {
  const Title* title = log.find<Title>();
  const Cameras cameras = place_cameras(log, present, places(log).value_or(SIZE_MAX));
  View view{.title = title ? title->text : "",
            .door = door_mode(log),
            .all_muted = all_muted(log),
            .spotlight = spotlight(log),
            .places = places(log),
            .hands = signalling(log, present, Signal::Kind::hand),
            .line = cameras.line,
            .recording = signalling(log, present, Signal::Kind::recording)};
  if (view.spotlight && !contains(present, *view.spotlight, &Member::id)) view.spotlight.reset();
  for (const Member* member : present) view.people.push_back(person_of(log, *member, cameras, today));
  for (const Member* member : outside) {
    if (const Admission admission = admission_of(log, member->id, today);
        admission.standing == Standing::waiting)
      view.waiting.push_back({.id = member->id, .name = member->name, .doubt = admission.doubt});
  }
  for (const PeerId& id : log.removed())
    view.removed.push_back({id, log.find({kTopic<Certificate>, id})->as<Removal>()->name});
  return view;
}

}  // namespace tidemesh::meeting
