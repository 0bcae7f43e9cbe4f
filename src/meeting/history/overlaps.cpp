#include "meeting/history/overlaps.h"

namespace tidemesh::meeting {

void Overlaps::add(const Entry& entry) {
  if (entry.as<GuestVisits>() != nullptr) hours_[entry.stamp / kHour].had_guests = true;
  const auto* word = entry.as<Attended>();
  if (word == nullptr) return;
  const Visit visit{word->arrived, word->run, entry.author};
  hours_[entry.stamp / kHour].visits.insert(visit);
  if (word->end != End::open) ends_[visit] = std::max(ends_[visit], word->until);
}

bool Overlaps::were_apart(Date hour, const LatestEnd& latest_end) const {
  const auto found = hours_.find(hour);
  if (found == hours_.end() || found->second.had_guests) return false;
  std::map<PeerId, Date> in_until;
  for (const Visit& visit : found->second.visits) {
    const auto& [arrived, run, id] = visit;
    const auto told = ends_.find(visit);
    const Date end = told != ends_.end() ? told->second : latest_end(run, id);
    in_until.try_emplace(id, 0);
    // A node that wakes tells of the visit in which it fell asleep.
    if (end + kHour < hour * kHour) continue;
    const auto is_still_in = [&visit](const auto& each) {
      return each.first != std::get<PeerId>(visit) && each.second >= std::get<Date>(visit);
    };
    if (std::ranges::any_of(in_until, is_still_in)) return false;
    in_until[id] = std::max(in_until[id], end);
  }
  return in_until.size() > 1;
}

}  // namespace tidemesh::meeting
