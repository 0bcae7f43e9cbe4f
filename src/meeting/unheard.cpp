#include "meeting/unheard.h"

#include "base/algorithms.h"
#include "meeting/admission.h"
#include "meeting/attendance.h"
#include "meeting/orders.h"

namespace tidemesh::meeting {
namespace {

constexpr Duration kReviewEvery = 1s;
// A member who is beyond a cut stays listed for less than this.
constexpr Duration kHeardAfter = 3min;
// A newcomer who has no link to a reporter is in its second report.
constexpr Date kSightedWithin = 5000;

bool is_recent(Date time, Date today) { return time + kLongestMeeting + kSightingLasts >= today; }

bool is_recent(const Visit& visit, Date today) {
  return is_recent(std::max(visit.arrived, visit.left), today);
}

bool is_sighting_of(const Log& log, const Entry& entry, const PeerId& id, Date today) {
  const Sighting* sighting = entry.as<Sighting>();
  return sighting && entry.author != id && is_recent(sighting->time, today) &&
         contains(sighting->listed, fingerprint_of(id)) &&
         standing_of(log, entry.author, today) == Standing::admitted;
}

}  // namespace

std::vector<const Entry*> sightings_of(const Log& log, const PeerId& id, Date today, Date after) {
  std::vector<const Entry*> first;
  for (const Entry& entry : log.all<Sighting>()) {
    if (!is_sighting_of(log, entry, id, today) || entry.as<Sighting>()->time <= after) continue;
    if (first.empty() || first.back()->author != entry.author) first.push_back(&entry);
    if (entry.order() < first.back()->order()) first.back() = &entry;
  }
  return first;
}

bool shows_unheard_visit(const Log& log, const Entry& entry, const PeerId& bearer, Date today) {
  if ((!entry.as<Visit>() && !entry.as<Sighting>()) || log.is_removed(bearer)) return false;
  if (entry.as<Sighting>()) return is_sighting_of(log, entry, bearer, today);
  const auto is_of_today = [&](const Entry& visit) { return is_recent(*visit.as<Visit>(), today); };
  if (entry.author != bearer || !is_of_today(entry)) return false;
  auto held = log.between({kTopic<Visit>, bearer}, {kTopic<Visit>, bearer, UINT64_MAX}) |
              std::views::filter(is_of_today);
  if (held.empty()) return !sightings_of(log, bearer, today).empty();
  const Goodbyes goodbyes{log, kLatestDate};
  const auto is_over = [&](const Entry& visit) { return goodbyes.end(visit); };
  return !is_over(entry) && std::ranges::all_of(held, is_over) &&
         !sightings_of(log, bearer, today, last_goodbye(log, bearer)).empty();
}

void Unheard::set_link(std::optional<PeerId> replaced) {
  is_link_ = true;
  replaced_ = replaced;
}

void Unheard::note_linked_heard(const Freshness& freshness) {
  heard_.insert(mesh_.self().id);
  for (const Peer peer : mesh_.linked()) {
    if (freshness.has_had_same_visits(peer)) heard_.insert(mesh_.member(peer).id);
  }
}

void Unheard::note_goodbyes(Date today) {
  for (const Entry& visit : log_.all<Visit>()) {
    if (visit.as<Visit>()->left <= today) continue;
    const auto is_later = [&](const Entry& other) { return other.stamp > visit.stamp; };
    if (std::ranges::none_of(
            log_.between({kTopic<Visit>, visit.author}, {kTopic<Visit>, visit.author, UINT64_MAX}), is_later))
      heard_.insert(visit.author);
  }
}

void Unheard::follow_members(Instant now, bool has_all_visits) {
  std::map<PeerId, Instant> earlier = std::exchange(listed_since_, {});
  if (!has_all_visits) return;
  const auto follow = [&](const PeerId& id) {
    if (heard_.contains(id)) return;
    const Instant since = listed_since_[id] = earlier.try_emplace(id, now).first->second;
    if (now >= since + kHeardAfter) heard_.insert(id);
  };
  follow(mesh_.self().id);
  for (const Peer peer : mesh_.members()) follow(mesh_.member(peer).id);
}

// Those whom the order shuts out, though by their own word they were in.
std::map<Fingerprint, PeerId> Unheard::claimants(Date left_by, Date since) const {
  std::map<Fingerprint, PeerId> claimants;
  const Goodbyes goodbyes{log_, left_by};
  std::optional<PeerId> last;
  for (const Entry& visit : log_.all<Visit>()) {
    const Date arrived = visit.as<Visit>()->arrived;
    if (visit.author == last || arrived > given_) continue;
    if (!is_link_ && (arrived < since || goodbyes.end(visit) || heard_.contains(visit.author))) continue;
    last = visit.author;
    const Ticket* ticket = log_.find<Ticket>(visit.author);
    if ((replaced_ && (!ticket || ticket->key != replaced_)) || log_.is_removed(visit.author)) continue;
    if (!(is_link_ ? passes_link : passes_door)(log_, visit.author, kLatestDate))
      claimants.emplace(fingerprint_of(visit.author), visit.author);
  }
  return claimants;
}

std::vector<PeerId> Unheard::take(Instant now, Date today, Stamp latest, bool has_all_visits) {
  if (now < review_at_) return {};
  review_at_ = now + kReviewEvery;
  is_old_ = today > given_ + kLongestMeeting;
  follow_members(now, has_all_visits);
  const uint64_t hash = log_.hash(Section::orders) + log_.hash(Section::signals) + log_.hash(Section::visits);
  if (std::exchange(reviewed_, hash) == hash) return {};

  // A stamp that had to follow a wrong date can be days ahead.
  const Date closed = std::max(given_, std::min(latest, today));
  const Date since = closed - std::min(closed, kLongestMeeting);
  std::map<Fingerprint, PeerId> unproved = claimants(std::max(given_, latest), since);
  std::vector<PeerId> proved;
  for (const Entry& entry : log_.all<Sighting>()) {
    if (unproved.empty()) break;
    const Sighting& sighting = *entry.as<Sighting>();
    const bool is_of_then =
        sighting.time <= given_ + kSightedWithin && (is_link_ || sighting.time + kSightingLasts >= since);
    if (!is_of_then || heard_.contains(entry.author) ||
        standing_of(log_, entry.author, today) != Standing::admitted)
      continue;
    for (const Fingerprint& member : sighting.listed) {
      if (const auto claimant = unproved.extract(member)) proved.push_back(claimant.mapped());
    }
  }
  return proved;
}

}  // namespace tidemesh::meeting
