#include "meeting/unheard.h"

#include "base/algorithms.h"
#include "meeting/admission.h"
#include "meeting/attendance.h"
#include "meeting/closings.h"
#include "meeting/orders.h"

namespace tidemesh::meeting {
namespace {

constexpr Duration kReviewEvery = 1s;
// A member who is beyond a cut stays listed for less than this.
constexpr Duration kHeardAfter = 3min;
// A date is as old as its letter, which can wait some seconds on a thin line.
constexpr int64_t kLeastErrorMs = 5000;
// A goodbye can cross a cut that heals ahead of the visit that followed it.
constexpr Duration kReturnComesWithin = 5s;
constexpr size_t kMostWrongClocks = 1024;
// Each takes a record on the disk for every visitor whom it has sighted.
constexpr size_t kMostAheadOfTheRest = 4;
constexpr PeerId kAnyAuthor{};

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

// From each author's latest. It takes two clocks to speak for all, and no date that has yet to come does.
SeenUpTo sum_up(const SeenUpTo& latest, Date ended, Date today) {
  std::vector<std::pair<Date, PeerId>> dates;
  for (const auto& [author, time] : latest) dates.emplace_back(time, author);
  std::ranges::sort(dates, std::greater{});
  SeenUpTo seen;
  Date of_all = dates.empty() ? 0 : std::min(dates.front().first, ended);
  for (const auto& [time, author] : dates) {
    if (seen.size() == kMostAheadOfTheRest || (!seen.empty() && time <= today))
      of_all = std::max(of_all, time);
    if (time <= of_all) break;
    seen[author] = time;
  }
  seen[kAnyAuthor] = of_all;
  return seen;
}

}  // namespace

std::map<PeerId, SeenUpTo> left_off_by(const Log& log, const std::function<bool(const PeerId&)>& on_roll,
                                       Date today) {
  const Goodbyes goodbyes{log, kLatestDate};
  std::map<PeerId, bool> visitors;  // and whether a recent sighting can be of one of their visits
  std::set<PeerId> staying;
  for (const Entry& visit : log.all<Visit>()) {
    visitors[visit.author] |= is_recent(*visit.as<Visit>(), today) || !goodbyes.end(visit);
    if (!goodbyes.end(visit)) staying.insert(visit.author);
  }
  std::map<PeerId, SeenUpTo> left_off;
  std::map<Fingerprint, PeerId> lately;
  for (const auto& [id, is_lately] : visitors) {
    if (log.is_removed(id) || !passes_door(log, id, kLatestDate) || (staying.contains(id) && on_roll(id)))
      continue;
    left_off[id] = {};
    if (is_lately) lately.emplace(fingerprint_of(id), id);
  }
  for (const Entry& entry : log.all<Sighting>()) {
    const Sighting& sighting = *entry.as<Sighting>();
    if (lately.empty() || !is_recent(sighting.time, today)) continue;
    for (const Fingerprint& member : sighting.listed) {
      const auto seen = lately.find(member);
      if (seen == lately.end() || seen->second == entry.author) continue;
      Date& latest = left_off[seen->second][entry.author];
      latest = std::max(latest, sighting.time);
    }
  }
  const Date too_old = today - std::min(today, kLongestMeeting);
  for (auto& [id, seen] : left_off) seen = sum_up(seen, std::max(last_goodbye(log, id), too_old), today);
  return left_off;
}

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
  if (goodbyes.end(entry)) return false;
  const Date too_old = today - std::min(today, kLongestMeeting);
  Date over_since = last_goodbye(log, bearer);
  for (const Entry& visit : held) {
    if (goodbyes.end(visit)) continue;
    if (visit.as<Visit>()->arrived >= too_old) return false;
    over_since = std::max(over_since, too_old);
  }
  return !sightings_of(log, bearer, today, over_since).empty();
}

void Unheard::note_left_off(const PeerId& id, const SeenUpTo& seen) {
  SeenUpTo& known = left_off_[id];
  for (const auto& [author, time] : seen) known[author] = std::max(known[author], time);
}

bool Unheard::is_news(const Entry& sighting, const PeerId& of) const {
  const auto gone = left_off_.find(of);
  return gone == left_off_.end() || std::ranges::none_of(gone->second, [&](const auto& seen) {
           return (seen.first == kAnyAuthor || seen.first == sighting.author) &&
                  sighting.as<Sighting>()->time <= seen.second;
         });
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

// This node's own date may have been set since the order, and its other clock may have stood still in a
// sleep. So a clock is taken for wrong only by as much as both say.
void Unheard::note_date(Clocks at, const PeerId& id, Date theirs) {
  if (!given_at_ || theirs == 0 || theirs > kLatestDate) return;
  const int64_t since_given = static_cast<int64_t>(theirs) - static_cast<int64_t>(given_);
  const int64_t by_date = since_given - (static_cast<int64_t>(at.own) - static_cast<int64_t>(given_at_->own));
  const int64_t by_time = since_given - (at.now - given_at_->now) / 1ms;
  const int64_t ahead = std::clamp<int64_t>(0, std::min(by_date, by_time), std::max(by_date, by_time));
  const auto known = ahead_ms_.find(id);
  if (std::abs(ahead) < kLeastErrorMs) {
    if (ahead_ms_.erase(id) > 0) reviewed_ = 0;
  } else if (known != ahead_ms_.end() ? std::abs(ahead - known->second) >= kLeastErrorMs
                                      : ahead_ms_.size() < kMostWrongClocks) {
    ahead_ms_[id] = ahead;
    reviewed_ = 0;
  }
}

Date Unheard::put_right(const PeerId& id, Date date) const {
  const auto known = ahead_ms_.find(id);
  if (known == ahead_ms_.end()) return date;
  return static_cast<Date>(std::max<int64_t>(static_cast<int64_t>(date) - known->second, 0));
}

// What the sightings have to show, for that visit to have begun before the order.
Unheard::Claim Unheard::claim_of(const Entry& visit, Date today, Date since) const {
  const PeerId& id = visit.author;
  const Date arrived = visit.as<Visit>()->arrived;
  const Date by_order = put_right(id, arrived);
  Claim claim{id, is_link_ ? 0 : since - std::min(since, kSightingLasts), given_ + kSightedWithin};
  if (std::max(arrived, by_order) <= given_) return claim;
  // By its own word it came later. That may be its clock. For a link, a sighting of any visit will do.
  if (is_link_) {
    const bool clock_is_ahead = by_order <= given_ || by_order > std::max(today, given_) + kLeastErrorMs;
    claim.witnesses = clock_is_ahead ? 1 : 2;
    claim.seen_by = given_;
    return claim;
  }
  // This log may lack an earlier visit and its goodbye. So the sighting must be of this very arrival.
  const Date earliest = by_order - std::min<Date>(by_order, kLeastErrorMs);
  claim.seen_after = std::max({since, earliest, last_goodbye(log_, id) + kSightingLasts});
  claim.seen_by = by_order <= given_ ? std::min(given_, by_order + kLeastErrorMs + kSightedWithin) : 0;
  return claim;
}

bool Unheard::counts(const Entry& sighting, Date today) const {
  return !heard_.contains(sighting.author) && standing_of(log_, sighting.author, today) == Standing::admitted;
}

// Each time that this chair has closed the door again, or nothing if that is not known.
std::vector<Unheard::Repeat> Unheard::repeats(Stamp latest) const {
  std::vector<Repeat> repeats;
  const std::vector<Closing> closings = closings_up_to(log_, kTopic<Door>, latest);
  if (is_link_ || closings.empty() || closings.front().stamp != latest) return {};
  for (const Closing& each : closings) {
    if (each.given == given_) return repeats;
    repeats.push_back({each.given, Goodbyes{log_, each.given}});
  }
  return {};
}

// It left after this order, and so would have been on its roll. It stays on if it was back for each later
// one.
bool Unheard::was_back_for(const std::vector<Repeat>& repeats, const Entry& visit, Date today) const {
  const PeerId& id = visit.author;
  const Date left = put_right(id, visit.as<Visit>()->left);
  if (repeats.empty() || visit.as<Visit>()->left <= given_ || left <= given_) return false;
  const auto is_seen_between = [&](Date from, Date to) {
    return std::ranges::any_of(log_.all<Sighting>(), [&](const Entry& entry) {
      const Date time = put_right(entry.author, entry.as<Sighting>()->time);
      return time > from && time <= to && is_sighting_of(log_, entry, id, today) && counts(entry, today) &&
             is_news(entry, id);
    });
  };
  const auto visits = log_.between({kTopic<Visit>, id}, {kTopic<Visit>, id, UINT64_MAX});
  return std::ranges::all_of(repeats, [&](const Repeat& repeat) {
    Date arrived = 0;
    for (const Entry& each : visits) {
      const Date own = each.as<Visit>()->arrived;
      if (std::max(own, put_right(id, own)) <= repeat.given && !repeat.goodbyes.end(each))
        arrived = std::max(arrived, put_right(id, own));
    }
    if (arrived == 0) return false;
    // A sighting that could be of the first visit does not show that it was back.
    return left > repeat.given ||
           is_seen_between(
               std::max({left, arrived - std::min(arrived, kSightedWithin), given_ + kSightedWithin}),
               repeat.given + kSightedWithin);
  });
}

// Of those whom the order shuts out, and who have paid a visit that may count.
std::map<Fingerprint, Unheard::Claim> Unheard::claims(Date today, Stamp latest, Date since) const {
  std::map<Fingerprint, Claim> claims;
  const Goodbyes goodbyes{log_, std::max(given_, latest)};
  const std::vector<Repeat> later = repeats(latest);
  for (const Entry& visit : log_.all<Visit>()) {
    const PeerId& id = visit.author;
    if (is_repeated_ && !left_off_.contains(id)) continue;
    if (!is_link_ && (visit.as<Visit>()->arrived < since || heard_.contains(id))) continue;
    const bool has_left = !is_link_ && goodbyes.end(visit);
    if (has_left && later.empty()) continue;
    const Ticket* ticket = log_.find<Ticket>(id);
    if ((replaced_ && (!ticket || ticket->key != replaced_)) || log_.is_removed(id)) continue;
    if ((is_link_ ? passes_link : passes_door)(log_, id, kLatestDate)) continue;
    if (has_left && !was_back_for(later, visit, today)) continue;
    const Claim claim = claim_of(visit, today, since);
    Claim& best = claims.try_emplace(fingerprint_of(id), claim).first->second;
    // Somebody who comes back after a crash is not sighted again, so the first arrival is the one to go by.
    const auto rank = [&](const Claim& each) {
      return std::tuple{each.seen_by <= given_, each.witnesses, each.seen_by < each.seen_after,
                        each.seen_after};
    };
    if (rank(claim) < rank(best)) best = claim;
  }
  return claims;
}

// Of those on the roll who were not in at that date, by their own word, and against nobody else's.
std::map<PeerId, Date> Unheard::last_goodbyes(Date closed) const {
  const Goodbyes goodbyes{log_, closed};
  std::map<PeerId, Date> gone;
  std::set<PeerId> in;
  for (const Entry& entry : log_.all<Visit>()) {
    const PeerId& id = entry.author;
    const Visit& visit = *entry.as<Visit>();
    if (heard_.contains(id) || left_off_.contains(id)) continue;
    if (goodbyes.end(entry) && put_right(id, visit.left) <= closed) {
      if (visit.left != 0 && visit.left <= closed) gone[id] = std::max(gone[id], visit.left);
    } else if (std::min(visit.arrived, put_right(id, visit.arrived)) <= closed + kSightedWithin) {
      in.insert(id);
    }
  }
  std::erase_if(gone, [&](const auto& each) {
    return in.contains(each.first) || log_.is_chair(each.first) ||
           !passes_door(log_, each.first, kLatestDate);
  });
  std::map<Fingerprint, PeerId> ids;
  for (const PeerId& id : gone | std::views::keys) ids.emplace(fingerprint_of(id), id);
  for (const Entry& entry : log_.all<Sighting>()) {
    if (gone.empty()) break;
    const Date time = put_right(entry.author, entry.as<Sighting>()->time);
    if (time > closed + kSightedWithin) continue;
    for (const Fingerprint& member : entry.as<Sighting>()->listed) {
      const auto id = ids.find(member);
      if (id == ids.end() || id->second == entry.author || !gone.contains(id->second)) continue;
      if (time > put_right(id->second, gone.at(id->second))) gone.erase(id->second);
    }
  }
  return gone;
}

std::vector<PeerId> Unheard::take_leavers(Instant now, bool is_in_step) {
  if (is_link_ || is_settled() || now < look_for_leavers_at_) return {};
  look_for_leavers_at_ = now + kReviewEvery;
  if (!is_in_step) return {};
  const uint64_t hash = log_.hash(Section::orders) + log_.hash(Section::visits);
  if (std::exchange(searched_, hash) == hash && gone_since_.empty()) return {};
  std::map<PeerId, Instant> earlier = std::exchange(gone_since_, {});
  std::vector<PeerId> leavers;
  for (const auto& [id, goodbye] : last_goodbyes(given_)) {
    const Instant since = gone_since_[id] = earlier.try_emplace(id, now).first->second;
    if (now < since + kReturnComesWithin) continue;
    note_left_off(id, {{kAnyAuthor, std::max<Date>(put_right(id, goodbye), 1)}});
    leavers.push_back(id);
  }
  return leavers;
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
  std::map<Fingerprint, Claim> unproved = claims(today, latest, since);
  std::vector<PeerId> proved;
  for (const Entry& entry : log_.all<Sighting>()) {
    if (unproved.empty()) break;
    const Sighting& sighting = *entry.as<Sighting>();
    const Date time = put_right(entry.author, sighting.time);
    if (time > given_ + kSightedWithin || !counts(entry, today)) continue;
    for (const Fingerprint& member : sighting.listed) {
      const auto found = unproved.find(member);
      if (found == unproved.end()) continue;
      Claim& claim = found->second;
      if (time < claim.seen_after || time > claim.seen_by || !is_news(entry, claim.id)) continue;
      claim.seen_in_by.insert(entry.author);
      if (claim.seen_in_by.size() >= claim.witnesses) proved.push_back(unproved.extract(found).mapped().id);
    }
  }
  return proved;
}

}  // namespace tidemesh::meeting
