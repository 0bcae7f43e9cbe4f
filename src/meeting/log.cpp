#include "meeting/log.h"

#include <algorithm>
#include <utility>

namespace tidemesh::meeting {
namespace {

// By section. The visits are two weeks of a daily call of 600. A full log takes about 30 MB of memory.
constexpr std::array<size_t, kSections> kCapacity{32'768, 16'384, 8192, 8192};
// Of one kind from one member, so that it cannot push out everybody else's.
constexpr size_t kMostOfOneAuthor = 1024;
// Entries dated further ahead would stay the newest for good, and could fill a section. They wait their time.
constexpr Date kFurthestAhead = kDay;
// A clock that is further ahead than this does not drag other members' stamps along.
constexpr Date kFurthestFollowed = kHour;

}  // namespace

Log::Log(const Seed& meeting_secret)
    : secret_(meeting_secret), key_(derive_key(meeting_secret, "tidemesh 1 entry")) {}

Log::Verdict Log::weigh(const Entry& entry, Date today) const {
  const Section section = entry.section();
  const Entry* earlier = find(entry.subject());
  if (by_id(section).contains(entry.id) || (earlier && earlier->order() > entry.order()))
    return Verdict::stale;
  if (section != Section::orders) {
    if (entry.stamp > std::max(today, newest_order()) + kFurthestAhead) return Verdict::refused;
    const Entry* oldest = earlier ? nullptr : first_to_go(entry);
    return oldest && oldest->order() > entry.order() ? Verdict::stale : Verdict::wanted;
  }
  // No order is ever pushed out. There is always room to dismiss the chair who has used it all.
  const bool has_room =
      earlier || by_id(section).size() < kCapacity[0] || entry.as<Appointment>() || entry.as<Dismissal>();
  return has_room && may_say(entry) ? Verdict::wanted : Verdict::refused;
}

const Entry* Log::first_to_go(const Entry& newcomer) const {
  const Section section = newcomer.section();
  if (section == Section::orders) return nullptr;
  const size_t topic = newcomer.body.index();
  const auto own = between({topic, newcomer.author}, {topic, newcomer.author, UINT64_MAX});
  if (static_cast<size_t>(std::ranges::distance(own)) >= kMostOfOneAuthor)
    return &*std::ranges::min_element(own, {}, &Entry::order);
  const Shelf& all = shelf(section);
  return all.by_id.size() < kCapacity[static_cast<size_t>(section)]
             ? nullptr
             : all.by_id.at(all.by_age.begin()->second);
}

std::vector<Entry> Log::add(Entry entry) {
  const Entry* earlier = find(entry.subject());
  if (earlier && earlier->section() == Section::orders) note_overruled(*earlier);
  if (const Entry* going = earlier ? earlier : first_to_go(entry)) erase(*going);
  const Held& held = insert(std::move(entry));
  if (const auto* appointment = held.as<Appointment>()) return void_orders_of(appointment->who, held.version);
  return held.as<Dismissal>() ? complete_dismissal(held) : std::vector<Entry>{};
}

const Log::Held& Log::insert(Entry entry) {
  const Subject subject = entry.subject();
  const Held& held = entries_.emplace(subject, Held{std::move(entry), ++version_}).first->second;
  Shelf& onto = shelves_[static_cast<size_t>(held.section())];
  onto.by_id.emplace(held.id, &held);
  onto.by_age.insert(held.order());
  onto.hash += held.id;
  unsaved_.emplace(held.version, &held);
  return held;
}

void Log::erase(const Entry& entry) {
  const auto found = entries_.find(entry.subject());
  Shelf& from = shelves_[static_cast<size_t>(entry.section())];
  from.by_id.erase(entry.id);
  from.by_age.erase(entry.order());
  from.hash -= entry.id;
  unsaved_.erase(found->second.version);
  entries_.erase(found);
}

const Entry* Log::find(const Subject& subject) const {
  const auto found = entries_.find(subject);
  return found == entries_.end() ? nullptr : &found->second;
}

Stamp Log::newest_order() const {
  const auto& ages = shelf(Section::orders).by_age;
  return ages.empty() ? 0 : ages.rbegin()->first;
}

Stamp Log::next_stamp(Section section, Date today) const {
  if (section == Section::orders) return std::max(today, newest_order() + 1);
  const auto& ages = shelf(section).by_age;
  const auto beyond = ages.lower_bound({std::max(today, newest_order()) + kFurthestFollowed, 0});
  return std::max({today, followed_, beyond == ages.begin() ? 0 : std::prev(beyond)->first + 1});
}

void Log::follow_clock(Stamp theirs, Date today) {
  if (theirs < today + kFurthestFollowed) followed_ = std::max(followed_, theirs);
}

std::vector<const Entry*> Log::take_unsaved() {
  std::vector<const Entry*> entries;
  for (const auto& [version, entry] : std::exchange(unsaved_, {})) entries.push_back(entry);
  return entries;
}

bool Log::is_saved(Section section, EntryId id) const {
  const auto found = by_id(section).find(id);
  return found != by_id(section).end() && static_cast<const Held*>(found->second)->version <= saved_through_;
}

}  // namespace tidemesh::meeting
