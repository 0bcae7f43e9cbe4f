#include "meeting/attendance.h"

#include <algorithm>

#include "meeting/admission.h"

namespace tidemesh::meeting {

std::vector<Attendee> attendance(const Log& log, const Present& present, Date today) {
  // A member that was cut off for a while may have been seen to go more than once.
  std::map<std::pair<PeerId, RunTag>, Date> seen_to_go;
  for (const Entry& entry : log.all<Departure>()) {
    const Departure& departure = *entry.as<Departure>();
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

bool is_witness(const PeerId& self, const PeerId& gone, const Present& present) {
  const auto distance = [&](const PeerId& id) { return std::pair{id < gone, id}; };
  return std::ranges::none_of(present,
                              [&](const Member* other) { return distance(other->id) < distance(self); });
}

}  // namespace tidemesh::meeting
