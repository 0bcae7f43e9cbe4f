#include "meeting/log.h"

#include <algorithm>
#include <utility>

#include "meeting/stops.h"

namespace tidemesh::meeting {
namespace {

// By section. The visits are two weeks of a daily call of 600. A full log takes about 50 MB of memory.
constexpr std::array<size_t, kSections> kCapacity{32'768, 16'384, kChatCapacity, kVisitsCapacity, 8192};
constexpr size_t kMostAcquaintances = 2048;
constexpr size_t kMostSightings = 4096;

// Outside the orders, every stamp that is taken is followed, so that there is no date at which a flood stays
// the newest. That needs a ceiling, lest the numbers run out. It lies beyond every date, so no wrong clock
// meets it. And it rises, so there is room above a cheat who does.
Stamp ceiling(Date today) { return kLatestDate + today; }

// One for each section but the orders, and the last two for acquaintances and sightings, on which the others
// depend.
size_t retention_of(const Entry& entry) {
  if (entry.as<Sighting>()) return kSections;
  return (entry.as<Acquaintance>() ? kSections : static_cast<size_t>(entry.section())) - 1;
}

}  // namespace

Log::Log(const Seed& meeting_secret, IsThere is_there)
    : secret_(meeting_secret),
      key_(derive_key(meeting_secret, "tidemesh 1 entry")),
      is_there_(std::move(is_there)) {
  for (const size_t capacity : kCapacity | std::views::drop(1)) retentions_.emplace_back(capacity);
  retentions_.emplace_back(kMostAcquaintances);
  retentions_.emplace_back(kMostSightings);
}

Log::Verdict Log::weigh(const Entry& entry, Date today) const {
  const Section section = entry.section();
  const Entry* earlier = find(entry.subject());
  if (by_id(section).contains(entry.id) || (earlier && earlier->order() > entry.order()))
    return Verdict::stale;
  if (section != Section::orders) return weigh_bounded(entry, today);
  // No order is ever pushed out. There is always room to dismiss the chair who has used it all.
  const bool has_room =
      earlier || by_id(section).size() < kCapacity[0] || entry.as<Appointment>() || entry.as<Dismissal>();
  return has_room && may_say(entry) ? Verdict::wanted : Verdict::refused;
}

Log::Verdict Log::weigh_bounded(const Entry& entry, Date today) const {
  if (entry.stamp > latest_taken(today)) return Verdict::refused;
  const Entry* oldest = find(entry.subject()) ? nullptr : first_to_go(entry);
  if (oldest && oldest->order() > entry.order()) return Verdict::stale;
  return retentions_[retention_of(entry)].would_keep(entry, spares()) ? Verdict::wanted : Verdict::stale;
}

Retention::Spares Log::spares() const {
  return [this](const Entry& entry) { return credit_of(entry); };
}

const Credits& Log::credits_by_sightings() const {
  if (credits_) return *credits_;
  Credits known;
  for (const Entry& order : all<Appointment>()) known[fingerprint_of(order.subject().who)] = kFullCredit;
  for (const Entry& order : all<Certificate>()) {
    if (order.as<Certificate>()) known[fingerprint_of(order.subject().who)] = kFullCredit;
  }
  return credits_.emplace(follow_sightings(*this, std::move(known)));
}

Credits Log::credits() const {
  Credits credits = credits_by_sightings();
  for (const auto& [author, member] : acquaintances_) {
    if (latest_appointment(author) && !is_removed(author))
      credits[member] = std::max(credits[member], kCreditOfListed);
  }
  for (const Entry& order : all<Certificate>()) {
    if (is_removed(order.subject().who)) credits[fingerprint_of(order.subject().who)] = kCreditOfRemoved;
  }
  return credits;
}

bool Log::has_been_seen(const PeerId& id) const {
  return !is_removed(id) && credits_by_sightings().contains(fingerprint_of(id));
}

Credit Log::credit_of(const Entry& entry) const {
  if (is_removed(entry.author)) return is_there_(entry) ? kCreditOfListed : kCreditOfRemoved;
  if (latest_appointment(entry.author) || find<Certificate>(entry.author)) return kFullCredit;
  const Credits& credits = credits_by_sightings();
  const auto found = credits.find(fingerprint_of(entry.author));
  const Credit credit = found == credits.end() ? 0 : found->second;
  return credit < kCreditOfListed && (is_regular(entry.author) || is_there_(entry)) ? kCreditOfListed
                                                                                    : credit;
}

// Returns the entry that has to go in its place, or null.
const Entry* Log::retain(const Entry& entry) {
  // Outsiders can show tickets, and nothing answers one. An old log may hold stamps that nobody could follow.
  if (!entry.as<Ticket>() && entry.stamp <= ceiling(kLatestDate))
    followed_ = std::max(followed_, entry.stamp + 1);
  if (const Acquaintance* seen = entry.as<Acquaintance>()) {
    for (const Fingerprint& member : seen->listed) acquaintances_.emplace(entry.author, member);
  }
  if (entry.as<Sighting>()) sightings_hash_ += entry.id;
  Retention& retention = retentions_[retention_of(entry)];
  const Entry* going = retention.add(entry, spares());
  bool& trimmed = shelves_[static_cast<size_t>(entry.section())].trimmed;
  trimmed = trimmed || (is_history(entry) && (retention.is_full() || first_to_go(entry)));
  coverage(entry.section()).note(entry);
  return going;
}

void Log::release(const Entry& entry) {
  if (entry.section() == Section::orders) return;
  if (const Acquaintance* seen = entry.as<Acquaintance>()) {
    for (const Fingerprint& member : seen->listed)
      acquaintances_.erase(acquaintances_.find({entry.author, member}));
  }
  if (entry.as<Sighting>()) sightings_hash_ -= entry.id;
  retentions_[retention_of(entry)].remove(entry);
  coverage(entry.section()).release(entry);
}

bool Log::may_have_gap(Section section) const {
  const Coverage& taken = coverage(section);
  if (taken.took_too_much()) return true;
  if (taken.has_rushed_a_section(section) &&
      retentions_[static_cast<size_t>(section) - 1].has_spared_all_it_can())
    return true;
  return taken.has_rushed_a_share([&](const PeerId& author, size_t topic) {
    const auto own = between({topic, author}, {topic, author, UINT64_MAX});
    return static_cast<size_t>(std::ranges::distance(own)) >= kMostOfOneAuthor && !is_removed(author) &&
           credit_of(own.front()) > 0;
  });
}

void Log::tidy() {
  if (std::exchange(credits_from_, hash(Section::orders) + sightings_hash_) != credits_from_) {
    credits_.reset();
    removals_hash_ = 0;
    for (const Entry& order : all<Certificate>()) removals_hash_ += order.as<Removal>() ? order.id : 0;
  }
  for (Retention& retention : retentions_) {
    for (const Entry* entry : retention.review(spares())) {
      erase(*entry);
      ++version_;
    }
  }
}

bool Log::is_removed(const PeerId& id) const {
  const Entry* membership = find({kTopic<Certificate>, id});
  return membership && membership->as<Removal>() && !is_chair(id);
}

bool Log::is_regular(const PeerId& id) const {
  if (is_removed(id)) return false;
  if (latest_appointment(id) || find<Certificate>(id)) return true;
  // What a chair saw before its dismissal still counts: it gives no rights.
  return std::ranges::any_of(all<Appointment>(), [&](const Entry& appointment) {
    const PeerId& chair = appointment.as<Appointment>()->who;
    return acquaintances_.contains({chair, fingerprint_of(id)}) && !is_removed(chair);
  });
}

const Entry* Log::first_to_go(const Entry& newcomer) const {
  const Section section = newcomer.section();
  if (section == Section::orders) return nullptr;
  const size_t topic = newcomer.body.index();
  const auto own = between({topic, newcomer.author}, {topic, newcomer.author, UINT64_MAX});
  if (static_cast<size_t>(std::ranges::distance(own)) < kMostOfOneAuthor) return nullptr;
  return &*std::ranges::min_element(own, {}, &Entry::order);
}

std::vector<Entry> Log::add(Entry entry) {
  const Entry* earlier = find(entry.subject());
  if (earlier && earlier->section() == Section::orders) note_overruled(*static_cast<const Held*>(earlier));
  if (const Entry* going = earlier ? earlier : first_to_go(entry)) erase(*going);
  const Held& held = insert(std::move(entry));
  if (held.section() != Section::orders) {
    if (const Entry* going = retain(held)) erase(*going);
    return {};
  }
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
  if (is_stop(held)) keep_stop(held);
  unsaved_.emplace(held.version, &held);
  return held;
}

void Log::erase(const Entry& entry) {
  const auto found = entries_.find(entry.subject());
  Shelf& from = shelves_[static_cast<size_t>(entry.section())];
  release(entry);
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

uint64_t Log::hash_before(Section section, Stamp end) const {
  const Shelf& of = shelf(section);
  uint64_t hash = of.hash;
  for (auto later = of.by_age.lower_bound({end, 0}); later != of.by_age.end(); ++later) hash -= later->second;
  return hash;
}

Stamp Log::newest_order() const {
  const auto& ages = shelf(Section::orders).by_age;
  return ages.empty() ? 0 : ages.rbegin()->first;
}

Stamp Log::latest_taken(Date today) const {
  return ceiling(today) + static_cast<Stamp>(std::max<int64_t>(common_lead_ms_, 0));
}

Stamp Log::next_stamp(Section section, Date today) const {
  if (section == Section::orders) return std::max(today, newest_order() + 1);
  return std::max(today, std::min(followed_, ceiling(today) + static_cast<Stamp>(common_lead_ms_)));
}

void Log::follow_clock(Stamp theirs, Date today) {
  if (theirs <= latest_taken(today)) followed_ = std::max(followed_, theirs);
}

std::vector<const Entry*> Log::take_unsaved() {
  std::vector<const Entry*> entries;
  for (const auto& [version, entry] : std::exchange(unsaved_, {})) entries.push_back(entry);
  return entries;
}

std::vector<const Entry*> Log::unsaved_orders() const {
  std::vector<const Entry*> orders;
  for (auto next = unsaved_.upper_bound(orders_saved_through_); next != unsaved_.end(); ++next) {
    if (next->second->section() == Section::orders) orders.push_back(next->second);
  }
  return orders;
}

void Log::confirm_saved(uint64_t version, bool orders_only) {
  orders_saved_through_ = std::max(orders_saved_through_, version);
  if (!orders_only) saved_through_ = std::max(saved_through_, version);
}

bool Log::is_saved(Section section, EntryId id) const {
  const uint64_t through = section == Section::orders ? orders_saved_through_ : saved_through_;
  const auto found = by_id(section).find(id);
  return found != by_id(section).end() && static_cast<const Held*>(found->second)->version <= through;
}

}  // namespace tidemesh::meeting
