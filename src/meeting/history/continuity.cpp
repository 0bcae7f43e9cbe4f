#include "meeting/history/continuity.h"

#include <utility>

#include "meeting/past.h"
#include "meeting/votes/polls.h"

namespace tidemesh::meeting {
namespace {

constexpr Date kShortestSleep = 3000;  // the links outlast a shorter one
// A longer break has room for a daily call.
constexpr Date kLongestNight = 24 * kHour + RunBook::kCallIsOverAfter;

// `run` is its listed one, if any. Of a relay only that shows when it started.
bool was_in_between(const RunBook::Node& node, const RunBook::Run* run, Date from, Date until) {
  if (run != nullptr && run->has_opened && run->last_sign <= until) return true;
  const bool has_stayed = node.came != 0 && node.stays.lower_bound(node.came) == node.stays.end();
  return (has_stayed && node.came <= until) || std::ranges::any_of(node.stays, [&](const auto& stay) {
           return stay.first <= until && stay.second >= from;
         });
}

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
    const auto& [id, node] = each;
    return node.last_sign < missed_a_call || mesh_.participant(id) != nullptr || log_.is_removed(id);
  });
}

// Since then somebody has always been in, each overlapping with the next, down to those who are here. Only
// visits show that: a long time alone ends one, whereas a relay or a node in its lobby runs on through any
// cut.
Date Continuity::gathered_on() const {
  Date since = kLatestDate;
  std::vector<std::pair<Date, Date>> stays;  // the end of each, and its beginning
  for (const auto& [id, node] : runs_.nodes()) {
    if (node.came == 0) continue;
    for (const auto& [came, end] : node.stays) stays.emplace_back(end, came);
    const auto ended = node.stays.lower_bound(node.came);
    const Member* member = mesh_.participant(id);
    if (id == mesh_.self().id) {
      since = std::max(woke_on_, ended == node.stays.end() ? node.came : linked_on_);
    } else if (ended != node.stays.end()) {
      stays.emplace_back(ended->second, node.came);
    } else {
      // By then a new run has told of the crash of its last.
      const RunBook::Run* run = member != nullptr ? runs_.find({member->run, id}) : nullptr;
      stays.emplace_back(run != nullptr && run->has_opened ? kLatestDate : node.last_sign, node.came);
    }
  }
  std::ranges::sort(stays, std::greater{});
  for (const auto& [end, came] : stays) {
    if (end >= since) since = std::min(since, came);
  }
  return since;
}

// Nobody notices a cut while alone, and visits do not show a short sleep. So only its own links tell a node
// that a vote has been watched. Where they do not, most must be here: of those who were in with the question,
// or else of all members. One who has only come since counts in the second, and so do the absent.
std::vector<PeerId> Continuity::may_have_voted_since(Date asked, Date today) const {
  const Date missed_a_call = runs_.missed_a_call_before(today);
  std::vector<PeerId> away;
  if (const Date gathered = gathered_on(); gathered > asked)
    away = may_have_met_before(gathered, missed_a_call);
  if (!away.empty() || linked_on_ <= asked) return away;

  std::vector<PeerId> here;
  std::ptrdiff_t gone_since_asked = 0;
  Date all_gone = 0;
  for (const auto& [id, node] : runs_.nodes()) {
    if (log_.is_removed(id)) continue;
    if (node.last_sign >= linked_on_ || mesh_.participant(id) != nullptr) {
      here.push_back(id);
    } else if (node.last_sign >= missed_a_call && !runs_.may_be_old_guest(id)) {
      away.push_back(id);
      gone_since_asked += node.last_sign >= asked ? 1 : 0;
      all_gone = std::max(all_gone, node.last_sign);
    }
  }
  const auto was_in_with_question = [&](const PeerId& id) {
    const Member* member = mesh_.participant(id);
    const RunBook::Run* run = member != nullptr ? runs_.find({member->run, id}) : nullptr;
    return was_in_between(runs_.nodes().at(id), run, asked, all_gone);
  };
  const bool are_most_here = gone_since_asked == 0 || here.size() > away.size() ||
                             std::ranges::count_if(here, was_in_with_question) > gone_since_asked;
  return are_most_here ? std::vector<PeerId>{} : away;
}

// If more are back than away, a call that all of them have missed was one of fewer than half.
std::vector<PeerId> Continuity::may_have_met_before(Date gathered, Date earliest_sign) const {
  std::vector<Date> back;  // the first sign of each
  std::vector<PeerId> away;
  Date all_gone = 0;
  for (const auto& [id, node] : runs_.nodes()) {
    if (node.first_sign >= gathered || log_.is_removed(id)) continue;
    if (node.last_sign >= gathered || mesh_.participant(id) != nullptr) {
      back.push_back(node.first_sign);
    } else if (node.last_sign >= earliest_sign && !runs_.may_be_old_guest(id)) {
      away.push_back(id);
      all_gone = std::max(all_gone, node.last_sign);
    }
  }
  // One who first came after that knows no more of them than it has been told.
  std::erase_if(back, [&](Date first_sign) { return first_sign > all_gone; });
  return back.size() > away.size() ? std::vector<PeerId>{} : away;
}

// Two folders will do from one day's call to the next. After a longer break both may have missed one,
// unless the meeting makes that break every week, and this node has listened through it.
bool Continuity::has_witnesses(Date today) const {
  if (!soundness_.is_seconded()) return false;
  // The original of a copy may have been in that call itself.
  if (!soundness_.is_original()) return are_all_here(today);
  const RunBook::Break pause = runs_.last_break(today);
  if (pause.until <= pause.from + kLongestNight) return true;
  if (listens_since_ <= pause.from && runs_.is_weekly(pause)) return true;
  const Date gathered = gathered_on();
  return gathered + kLongestNight <= today ||
         may_have_met_before(gathered, runs_.missed_a_call_before(today)).empty();
}

bool Continuity::is_up_to_date(Date today, bool is_in_touch) const {
  return ((soundness_.is_up_to_date() || has_witnesses(today)) && !has_lost_touch(today, is_in_touch)) ||
         (soundness_.is_original() && are_all_here(today));
}

void Continuity::tick(Date today, bool is_in_touch) {
  const Date ticked_on = std::exchange(ticked_on_, today).value_or(0);
  if (ticked_on + kShortestSleep < today) woke_on_ = today;
  // A fast clock has given way to the members' date. With a vote open, that could lift a true doubt.
  if (today + kDatesDifferBy < ticked_on &&
      std::ranges::none_of(polls_in(log_), [](const Poll& poll) { return !poll.closed; }))
    linked_on_ = std::min(linked_on_, today);
  const bool is_alone = mesh_.linked().empty();
  if (woke_on_ == today || (is_alone && !is_in_touch)) listens_since_ = today;
  if ((std::exchange(was_alone_, is_alone) && !is_alone) || woke_on_ == today) linked_on_ = today;
  if (has_lost_touch(today, is_in_touch)) soundness_.note_absence();
  const std::optional<Date> since = soundness_.new_since();
  if (since && runs_.has_had_a_call(*since, today)) soundness_.note_settled(log_.is_chair(mesh_.self().id));
  if (!soundness_.is_up_to_date() && is_up_to_date(today, is_in_touch)) soundness_.note_up_to_date();
  const bool has_stayed_up_to_date =
      std::exchange(was_up_to_date_, soundness_.is_up_to_date()) && woke_on_ != today;
  if (std::exchange(orders_seen_, log_.hash(Section::orders)) == log_.hash(Section::orders)) return;
  for (const Entry& question : log_.all<Question>()) {
    // A wrong clock makes an old question look so only if it is slow by just that question's age.
    const bool is_just_asked =
        mesh_.participant(question.author) != nullptr &&
        std::max(question.stamp, today) <= std::min(question.stamp, today) + kDatesDifferBy;
    seen_asked_.try_emplace(question.id, has_stayed_up_to_date || is_just_asked);
  }
}

bool Continuity::has_seen_asked(EntryId question) const {
  const auto found = seen_asked_.find(question);
  return found == seen_asked_.end() ? was_up_to_date_ : found->second;
}

}  // namespace tidemesh::meeting
