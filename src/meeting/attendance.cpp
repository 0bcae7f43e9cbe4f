#include "meeting/attendance.h"

#include <algorithm>

#include "meeting/admission.h"
#include "meeting/orders.h"

namespace tidemesh::meeting {
namespace {

// A node can take a message a moment before it writes its visit.
constexpr Date kVisitBeginsWithin = 1000;
// The two sides of a cut miss each other within this.
constexpr Date kMissedInTurnWithin = 2 * 60'000;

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

// Whether the last to see it go was beyond a cut: others missed that witness then too, and the visit's owner
// wrote a message afterwards. An owner who has said how it ended has allowed for that. `about` gives the
// entries of a topic that are about the owner.
bool went_on(auto&& departures, const Entry& visit, const std::set<std::pair<PeerId, Date>>& ever_missed,
             auto&& about) {
  const Entry* last = nullptr;
  for (const Entry* each : departures) {
    if (each->author == visit.author) return false;
    if (!last || each->as<Departure>()->time > last->as<Departure>()->time) last = each;
  }
  const Date missed = last->as<Departure>()->time;
  const auto witness =
      ever_missed.lower_bound({last->author, missed - std::min(missed, kMissedInTurnWithin)});
  if (witness == ever_missed.upper_bound({last->author, missed + kMissedInTurnWithin})) return false;
  // It may not have known that it was removed.
  const Date arrived = visit.as<Visit>()->arrived;
  for (const Entry& order : about(kTopic<Certificate>)) {
    if (order.as<Removal>() || order.stamp > missed) return false;
  }
  Date next = missed + kLongestMeeting;
  for (const Entry& other : about(kTopic<Visit>)) {
    const Date began = other.as<Visit>()->arrived;
    if (began > arrived || other.stamp > visit.stamp) next = std::min(next, began);
  }
  return std::ranges::any_of(about(kTopic<Chat>), [&](const Entry& message) {
    const Date time = message.as<Chat>()->time;
    return message.stamp > last->stamp && time > missed && time + kVisitBeginsWithin < next;
  });
}

// `between` gives the entries from one subject up to another.
std::vector<OldRow> attendees_of(auto&& between, const Present& present) {
  const auto all = [&](size_t topic) { return between(Subject{topic}, Subject{topic + 1}); };
  // A member that was cut off for a while may have been seen to go more than once.
  std::multimap<std::pair<PeerId, RunTag>, const Entry*> seen_to_go;
  std::set<std::pair<PeerId, Date>> ever_missed;
  for (const Entry& entry : all(kTopic<Departure>)) {
    const auto& [who, run, time] = *entry.as<Departure>();
    seen_to_go.emplace(std::pair{who, run}, &entry);
    if (who != entry.author) ever_missed.emplace(who, time);
  }
  for (const Member* member : present) seen_to_go.erase({member->id, member->run});

  std::vector<OldRow> attendees;
  for (const Entry& entry : all(kTopic<Visit>)) {
    const Visit& visit = *entry.as<Visit>();
    const auto [first, end] = seen_to_go.equal_range({entry.author, visit.run});
    const auto of_its_run = std::ranges::subrange{first, end} | std::views::values;
    const auto about = [&](size_t topic) {
      return between(Subject{topic, entry.author}, Subject{topic, entry.author, UINT64_MAX});
    };
    Date left = visit.left ? end_with_goodbye(of_its_run, entry) : end_by(of_its_run, entry);
    if (left != 0 && visit.left == 0 && went_on(of_its_run, entry, ever_missed, about)) left = 0;
    attendees.push_back({entry.author, visit.run, visit.name, false, visit.arrived,
                         left ? std::max(left, visit.arrived) : 0, visit.left != 0, entry.stamp,
                         visit.ended});
  }
  std::ranges::stable_sort(attendees, {}, &OldRow::arrived);
  return attendees;
}

void add_ended_visits(std::vector<OldRow>& rows) {
  std::map<std::pair<PeerId, Date>, size_t> places;
  for (size_t place = 0; place < rows.size(); ++place) places[{rows[place].id, rows[place].arrived}] = place;
  for (size_t place = 0, end = rows.size(); place < end; ++place) {
    if (!rows[place].ended) continue;
    const OldRow by = rows[place];
    const auto [found, is_new] = places.try_emplace({by.id, by.ended->arrived}, rows.size());
    if (is_new) rows.push_back({by.id, {}, by.name, by.vouched, by.ended->arrived});
    OldRow& row = rows[found->second];
    if (row.left == 0 && by.ended->left != 0) row.left = std::max(by.ended->left, row.arrived);
  }
  std::ranges::stable_sort(rows, {}, &OldRow::arrived);
}

}  // namespace

std::vector<OldRow> attendance(const Log& log, const Present& present, Date today) {
  std::vector<OldRow> attendees =
      attendees_of([&](const Subject& from, const Subject& to) { return log.between(from, to); }, present);
  for (OldRow& each : attendees) {
    const Certificate* certificate = certificate_of(log, each.id, today);
    each.vouched = certificate != nullptr;
    if (certificate) each.name = certificate->name;
  }
  return attendees;
}

std::vector<OldRow> one_row_each(std::vector<OldRow> attendees) {
  std::map<std::pair<PeerId, Date>, std::pair<Stamp, RunTag>> last;
  for (const OldRow& each : attendees) {
    auto& known = last[{each.id, each.arrived}];
    known = std::max(known, {each.stamp, each.run});
  }
  std::erase_if(attendees, [&](const OldRow& each) {
    return last[{each.id, each.arrived}].second != each.run;
  });
  add_ended_visits(attendees);
  return attendees;
}

std::vector<OldRow> attendance(const std::map<Subject, Entry>& saved) {
  const auto between = [&](const Subject& from, const Subject& to) {
    return std::ranges::subrange{saved.lower_bound(from), saved.lower_bound(to)} | std::views::values;
  };
  return one_row_each(attendees_of(between, {}));
}

std::vector<PeerId> without_a_visit(const Log& log, const Present& present) {
  std::vector<PeerId> ids;
  for (const Member* member : present) {
    if (!log.find<Visit>(member->id, static_cast<uint32_t>(member->run))) ids.push_back(member->id);
  }
  return ids;
}

Goodbyes::Goodbyes(const Log& log, Date by) : by_(by) {
  for (const Entry& visit : log.all<Visit>()) {
    if (visit.as<Visit>()->left == 0 || visit.as<Visit>()->left > by) continue;
    const Entry*& latest = latest_[visit.author];
    if (!latest || visit.order() > latest->order()) latest = &visit;
  }
}

bool Goodbyes::end(const Entry& entry) const {
  const Visit& visit = *entry.as<Visit>();
  if (visit.left != 0 && visit.left <= by_) return true;
  const auto latest = latest_.find(entry.author);
  if (latest == latest_.end() || latest->second->stamp < entry.stamp) return false;
  // A guest may open a second page before it closes the first.
  const Visit& other = *latest->second->as<Visit>();
  return visit.arrived <= other.arrived || visit.arrived > other.left;
}

Date last_goodbye(const Log& log, const PeerId& id) {
  Date last = 0;
  for (const Entry& visit : log.between({kTopic<Visit>, id}, {kTopic<Visit>, id, UINT64_MAX}))
    last = std::max(last, visit.as<Visit>()->left);
  return last;
}

bool ends(const Entry& departure, const Entry& visit) {
  return departure.as<Departure>()->who == visit.author &&
         departure.as<Departure>()->run == visit.as<Visit>()->run && departure.stamp > visit.stamp;
}

Date end_of(const Log& log, const Entry& visit) {
  return end_by(log.all<Departure>() | std::views::transform([](const Entry& each) { return &each; }), visit);
}

size_t rank_as_witness(const PeerId& self, const PeerId& gone, const Present& present) {
  const auto distance = [&](const PeerId& id) { return std::pair{id < gone, id}; };
  // Its own next run knows nothing of how the last one ended.
  return static_cast<size_t>(std::ranges::count_if(present, [&](const Member* other) {
    return other->id != gone && distance(other->id) < distance(self);
  }));
}

}  // namespace tidemesh::meeting
