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
    const auto is_still_in = [&visit](const auto& each) {
      return each.first != std::get<PeerId>(visit) && each.second >= std::get<Date>(visit);
    };
    if (std::ranges::any_of(in_until, is_still_in)) return false;
    const auto end = ends_.find(visit);
    in_until[id] = std::max(in_until[id], end != ends_.end() ? end->second : latest_end(run, id));
  }
  return in_until.size() > 1;
}

}  // namespace tidemesh::meeting
