#include "meeting/history/old_visits.h"

#include <ranges>

namespace tidemesh::meeting {
namespace {

// A node can take a message a moment before it writes its visit.
constexpr Date kVisitBeginsWithin = 1000;
// The two sides of a cut miss each other within this.
constexpr Date kMissedInTurnWithin = 2 * 60'000;
constexpr Date kLongestMeeting = 12 * kHour;

// Whether that departure is of that visit, and later than its owner's last word.
bool ends(const Entry& departure, const Entry& visit) { return departure.stamp > visit.stamp; }

// The owner's own word counts only if nobody saw it go. It may have been slow to learn that it was shut out.
Date end_by(auto&& departures, const Entry& visit) {
  std::pair<bool, Date> latest;
  for (const Entry* each : departures) {
    if (ends(*each, visit))
      latest = std::max(latest, {each->author != visit.author, each->as<Departure>()->time});
  }
  return latest.second;
}

// Nobody may have heard a goodbye. Its owner then adds a departure, with the date since which it may have
// been missed. If it was, it left then.
Date end_with_goodbye(auto&& departures, const Entry& visit) {
  std::optional<Date> in_doubt_since;
  Date missed = 0;
  for (const Entry* each : departures) {
    const Date time = each->as<Departure>()->time;
    if (each->author != visit.author) {
      missed = std::max(missed, time);
    } else if (ends(*each, visit)) {
      in_doubt_since = time;
    }
  }
  const Date said = visit.as<Visit>()->left;
  return missed > in_doubt_since.value_or(said) ? std::min(missed, said) : said;
}

struct Row {
  Attendee attendee;
  std::pair<Stamp, RunTag> last_word;
  std::optional<Visit::Ended> ended{};
};

// A guest has a new run at each host, and keeps its time of arrival. The last of them stands for all. A visit
// that is only named as ended by another gets a row too.
std::vector<Attendee> one_row_each(const std::vector<Row>& rows) {
  std::map<std::pair<PeerId, Date>, Row> last;
  for (const Row& row : rows) {
    Row& known = last.try_emplace({row.attendee.id, row.attendee.arrived}, row).first->second;
    if (row.last_word > known.last_word) known = row;
  }
  for (const auto& [key, by] : last) {
    if (!by.ended) continue;
    const Row named{{by.attendee.id, by.attendee.name, by.ended->arrived}, {}};
    Attendee& row = last.try_emplace({key.first, by.ended->arrived}, named).first->second.attendee;
    if (row.left != 0 || by.ended->left == 0) continue;
    row.left = std::max(by.ended->left, row.arrived);
    row.end = Attendee::End::last_heard;
  }
  std::vector<Attendee> attendees;
  for (auto& [key, row] : last) attendees.push_back(std::move(row.attendee));
  return attendees;
}

}  // namespace

void OldVisits::add(const Entry& entry) {
  if (const Chat* message = entry.as<Chat>())
    messages_.emplace(entry.author, std::pair{entry.stamp, message->time});
  if (!entry.as<Visit>() && !entry.as<Departure>()) return;
  const RunTag run = entry.as<Visit>() ? entry.as<Visit>()->run : entry.as<Departure>()->run;
  Entry& latest =
      (entry.as<Visit>() ? visits_ : departures_).try_emplace({entry.author, run}, entry).first->second;
  if (entry.order() > latest.order()) latest = entry;
}

// Whether the last to see it go was beyond a cut: others missed that witness then too, and the visit's owner
// wrote a message afterwards. An owner who has said how it ended has allowed for that.
bool OldVisits::went_on(const Entry& visit, const std::vector<const Entry*>& departures,
                        const std::set<std::pair<PeerId, Date>>& ever_missed,
                        const MayHaveBeenOut& may_have_been_out) const {
  const Entry* last = nullptr;
  for (const Entry* each : departures) {
    if (each->author == visit.author) return false;
    if (!last || each->as<Departure>()->time > last->as<Departure>()->time) last = each;
  }
  const Date missed = last->as<Departure>()->time;
  const auto witness =
      ever_missed.lower_bound({last->author, missed - std::min(missed, kMissedInTurnWithin)});
  if (witness == ever_missed.upper_bound({last->author, missed + kMissedInTurnWithin})) return false;
  if (may_have_been_out(visit.author, missed)) return false;
  const Date arrived = visit.as<Visit>()->arrived;
  Date next = missed + kLongestMeeting;
  for (auto other = visits_.lower_bound({visit.author, RunTag{}});
       other != visits_.end() && other->first.first == visit.author; ++other) {
    const Date began = other->second.as<Visit>()->arrived;
    if (began > arrived || other->second.stamp > visit.stamp) next = std::min(next, began);
  }
  const auto [first, end] = messages_.equal_range(visit.author);
  return std::any_of(first, end, [&](const auto& message) {
    const auto [stamp, time] = message.second;
    return stamp > last->stamp && time > missed && time + kVisitBeginsWithin < next;
  });
}

std::vector<Attendee> OldVisits::rows(const MayHaveBeenOut& may_have_been_out) const {
  // A member that was cut off for a while may have been seen to go more than once.
  std::map<std::pair<PeerId, RunTag>, std::vector<const Entry*>> seen_to_go;
  std::set<std::pair<PeerId, Date>> ever_missed;
  for (const Entry& entry : departures_ | std::views::values) {
    const auto& [who, run, time] = *entry.as<Departure>();
    seen_to_go[{who, run}].push_back(&entry);
    if (who != entry.author) ever_missed.emplace(who, time);
  }
  std::vector<Row> rows;
  for (const auto& [key, entry] : visits_) {
    using enum Attendee::End;
    const Visit& visit = *entry.as<Visit>();
    const std::vector<const Entry*>& departures = seen_to_go[key];
    Date until = visit.left ? end_with_goodbye(departures, entry) : end_by(departures, entry);
    if (until != 0 && visit.left == 0 && went_on(entry, departures, ever_missed, may_have_been_out))
      until = 0;
    const Attendee::End end = until == 0 ? unknown : until == visit.left ? left : last_heard;
    rows.push_back(
        {{entry.author, visit.name, visit.arrived, until ? std::max(until, visit.arrived) : 0, end},
         {entry.stamp, visit.run},
         visit.ended});
  }
  return one_row_each(rows);
}

}  // namespace tidemesh::meeting
