#include "meeting/history/continuity.h"

#include <utility>

namespace tidemesh::meeting {
namespace {

constexpr Date kShortestSleep = 3000;  // the links outlast a shorter one

}  // namespace

// Unless it has seen them all go in this call, and has listened ever since.
bool Continuity::has_lost_touch(Date today, bool is_in_touch) const {
  if (!mesh_.linked().empty()) return false;
  const auto visits = archive_.between(Section::visits, {}, kBeyondAll);
  return !is_in_touch ||
         (!visits.empty() && visits.back().position.first + RunBook::kCallIsOverAfter < today);
}

// But for those who have stayed away from a whole call.
bool Continuity::are_all_here(Date today) const {
  const Date missed_a_call = runs_.missed_a_call_before(today);
  return std::ranges::all_of(runs_.nodes(), [&](const auto& each) {
    const auto& [id, last_sign] = each;
    return last_sign < missed_a_call || mesh_.participant(id) != nullptr || log_.is_removed(id);
  });
}

bool Continuity::is_up_to_date(Date today, bool is_in_touch) const {
  return (soundness_.is_up_to_date() && !has_lost_touch(today, is_in_touch)) ||
         (soundness_.is_original() && are_all_here(today));
}

void Continuity::tick(Date today, bool is_in_touch) {
  if (std::exchange(ticked_on_, today).value_or(0) + kShortestSleep < today) woke_on_ = today;
  if (has_lost_touch(today, is_in_touch)) soundness_.note_absence();
  const std::optional<Date> since = soundness_.new_since();
  if (since && runs_.has_had_a_call(*since, today)) soundness_.note_settled(log_.is_chair(mesh_.self().id));
  if (!soundness_.is_up_to_date() && are_all_here(today)) soundness_.note_all_here();
}

}  // namespace tidemesh::meeting
