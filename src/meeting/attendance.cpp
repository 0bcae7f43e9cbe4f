#include "meeting/attendance.h"

#include <algorithm>

#include "meeting/admission.h"

namespace tidemesh::meeting {

std::vector<Attendee> attendance(const Log& log, const Present& present, Date today) {
  // A member that was cut off for a while may have been seen to go more than once.
  std::map<std::pair<PeerId, RunTag>, Date> seen_to_go;
  for (const Entry& entry : log.all<Departure>()) {
    const Departure& departure = *entry.as<Departure>();
    const Entry* visit = log.find({kTopic<Visit>, departure.who, static_cast<uint32_t>(departure.run)});
    if (!visit || !ends(entry, *visit)) continue;
    Date& latest = seen_to_go[{departure.who, departure.run}];
    latest = std::max(latest, departure.time);
  }
  for (const Member* member : present) seen_to_go.erase({member->id, member->run});

  std::vector<Attendee> attendees;
  for (const Entry& entry : log.all<Visit>()) {
    const Visit& visit = *entry.as<Visit>();
    const Certificate* certificate = certificate_of(log, entry.author, today);
    const Date left = visit.left ? visit.left : seen_to_go[{entry.author, visit.run}];
    attendees.push_back({entry.author, visit.run, certificate ? certificate->name : visit.name,
                         certificate != nullptr, visit.arrived, left ? std::max(left, visit.arrived) : 0,
                         visit.left != 0});
  }
  std::ranges::stable_sort(attendees, {}, &Attendee::arrived);
  return attendees;
}

bool ends(const Entry& departure, const Entry& visit) {
  return departure.as<Departure>()->who == visit.author &&
         departure.as<Departure>()->run == visit.as<Visit>()->run && departure.stamp > visit.stamp;
}

size_t rank_as_witness(const PeerId& self, const PeerId& gone, const Present& present) {
  const auto distance = [&](const PeerId& id) { return std::pair{id < gone, id}; };
  // Its own next run knows nothing of how the last one ended.
  return static_cast<size_t>(std::ranges::count_if(present, [&](const Member* other) {
    return other->id != gone && distance(other->id) < distance(self);
  }));
}

}  // namespace tidemesh::meeting
