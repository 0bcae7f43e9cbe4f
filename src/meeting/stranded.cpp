#include "meeting/stranded.h"

#include "meeting/admission.h"
#include "meeting/attendance.h"
#include "meeting/orders.h"
#include "meeting/stamps.h"
#include "meeting/unheard.h"

namespace tidemesh::meeting {
namespace {

constexpr Duration kReviewEvery = 1s;
// An order crosses a cut that heals ahead of the goodbyes that its chair went by. And if that chair is here,
// it corrects its roll first.
constexpr Duration kGoodbyesComeWithin = 10s;
// A member who is beyond a cut, or has gone, stays listed for less than this.
constexpr Duration kGivenUpWithin = 3min;

// Of these, the latest that speaks for that member.
const Entry* page_for(const std::vector<const Entry*>& pages, const Fingerprint& member) {
  const Entry* latest = nullptr;
  for (const Entry* page : pages) {
    const RollPage& roll = *roll_of(page->body);
    if (RollPage::page_of(member, roll.pages) == roll.page && (!latest || page->order() > latest->order()))
      latest = page;
  }
  return latest;
}

// When the first order after that stamp was given, if every order since is known, and has a sure date.
std::optional<Date> first_closed_after(const std::vector<Closing>& closings, Stamp stamp) {
  std::optional<Date> given;
  for (const Closing& each : closings) {
    if (each.stamp <= stamp) return given;
    if (!each.is_borne_out) break;
    given = std::min({given.value_or(kLatestDate), each.given, each.stamp});
    if (each.after <= stamp) return given;
  }
  return std::nullopt;
}

// The dates between which a sighting shows that the visit had begun, and may have gone on until the last
// order. Only its owner dates a goodbye, so any at all may have come before that order.
std::pair<Date, Date> sightings_for_door(const Log& log, const Entry& visit, Date first, Date last) {
  const Date arrived = visit.as<Visit>()->arrived;
  const Date since = last - std::min(last, kLongestMeeting);
  const Date goodbye = last_goodbye(log, visit.author);
  if (arrived < since || arrived <= goodbye) return {kLatestDate, 0};
  if (goodbye == 0) return {since, first + kSightedWithin};
  // Or it may be of the visit before, and a slow clock may hide that this one began after the order.
  return {std::max(goodbye + 1, arrived - kSightedWithin),
          std::min(first, arrived + kSightedWithin) + kSightedWithin};
}

}  // namespace

// A page that this node signs would outlast a dismissal that makes the order void.
bool Stranded::would_know_of_dismissal(const PeerId& chair, const Freshness& freshness,
                                       bool organises) const {
  bool has_holder = organises;
  for (const Entry& appointment : log_.all<Appointment>()) {
    const PeerId& holder = appointment.as<Appointment>()->who;
    if (appointment.stamp != kFirstAppointment || !log_.is_chair(holder) || holder == mesh_.self().id)
      continue;
    const std::optional<Peer> peer = mesh_.find(holder);
    if (holder != chair && !(peer && mesh_.link(*peer).up && freshness.has_same_orders(*peer))) return false;
    has_holder = true;
  }
  return has_holder;
}

std::set<PeerId> Stranded::find(const std::vector<Closing>& closings) const {
  const bool is_link = topic_ == kTopic<NewLink>;
  std::vector<const Entry*> earlier = log_.overruled();
  for (const Entry& page : log_.between({topic_}, {topic_ + 1})) earlier.push_back(&page);
  std::erase_if(earlier, [&](const Entry* each) {
    return each->body.index() != topic_ || each->stamp >= closings.front().stamp;
  });
  std::map<Fingerprint, std::vector<Date>> sighted;
  for (const Entry& entry : log_.all<Sighting>()) {
    if (!log_.is_chair(entry.author)) continue;
    for (const Fingerprint& member : entry.as<Sighting>()->listed)
      sighted[member].push_back(entry.as<Sighting>()->time);
  }

  std::set<PeerId> stranded;
  const Goodbyes goodbyes{log_, kLatestDate};
  for (const Entry& visit : log_.all<Visit>()) {
    const PeerId& id = visit.author;
    const auto times = sighted.find(fingerprint_of(id));
    if (times == sighted.end() || (!is_link && goodbyes.end(visit)) || log_.is_removed(id) ||
        (is_link ? passes_link : passes_door)(log_, id, kLatestDate))
      continue;
    const Entry* before = page_for(earlier, times->first);
    const std::optional<Date> closed = first_closed_after(closings, before ? before->stamp : 0);
    if (!closed || visit.as<Visit>()->arrived > *closed) continue;
    // One who has been admitted since may have been removed at the time.
    if (const Entry* admission = log_.find({kTopic<Certificate>, id});
        admission && admission->stamp > *closed)
      continue;
    auto [from, to] = is_link ? std::pair{Date{0}, *closed + kSightedWithin}
                              : sightings_for_door(log_, visit, *closed, closings.front().given);
    if (before && !roll_of(before->body)->lists(log_.key(), times->first)) {
      const Ticket* ticket = log_.find<Ticket>(id);
      if (is_link ? !ticket || ticket->key != before->as<NewLink>()->ticket
                  : before->as<Door>()->mode != DoorMode::open)
        continue;
      // It may have got that ticket only since.
      if (is_link) from = before->stamp - std::min(before->stamp, kSightedWithin);
    }
    if (std::ranges::any_of(times->second, [&](Date time) { return time >= from && time <= to; }))
      stranded.insert(id);
  }
  return stranded;
}

// That member, if it waits outside in the run of the only visit to which this log has no goodbye.
std::optional<Peer> Stranded::still_on_its_visit(const PeerId& id, const Goodbyes& goodbyes) const {
  const auto outsiders = mesh_.outsiders();
  const auto peer = std::ranges::find(outsiders, id, [&](Peer each) { return mesh_.member(each).id; });
  if (peer == outsiders.end() || mesh_.is_stale(*peer)) return std::nullopt;
  const Entry* own = log_.find({kTopic<Visit>, id, static_cast<uint32_t>(mesh_.member(*peer).run)});
  for (const Entry& visit : log_.between({kTopic<Visit>, id}, {kTopic<Visit>, id, UINT64_MAX})) {
    if (&visit != own && !goodbyes.end(visit)) return std::nullopt;
  }
  return *peer;
}

Stranded::Found Stranded::take(Instant now, Date today, const Freshness& freshness, Instant in_step_at,
                               bool organises) {
  if (now < review_at_) return {};
  review_at_ = now + kReviewEvery;
  const auto pages = log_.between({topic_}, {topic_ + 1});
  if (pages.empty() || !log_.is_chair(mesh_.self().id)) return {};
  const Entry& latest = *std::ranges::max_element(pages, {}, &Entry::order);
  const std::vector<Closing> closings = closings_up_to(log_, topic_, latest.stamp);
  if (std::exchange(order_, closings.empty() ? 0 : closings.front().stamp) != order_) found_since_.clear();
  if (closings.empty() || closings.front().chair == mesh_.self().id || latest.stamp > today ||
      !freshness.knows_who_came(now) ||
      !would_know_of_dismissal(closings.front().chair, freshness, organises)) {
    found_since_.clear();
    reviewed_ = 0;
    return {};
  }

  const uint64_t hash = log_.hash(Section::orders) + log_.hash(Section::signals) + log_.hash(Section::visits);
  if (std::exchange(reviewed_, hash) != hash) {
    std::map<PeerId, Instant> before = std::exchange(found_since_, {});
    for (const PeerId& id : find(closings)) found_since_[id] = before.try_emplace(id, now).first->second;
  }
  Found found{closings.front().stamp};
  if (found_since_.empty()) return found;
  const Goodbyes goodbyes{log_, kLatestDate};
  for (auto& [id, since] : found_since_) {
    // All on this side of a cut may lack a goodbye. Only a run that goes on shows that there was none.
    if (topic_ == kTopic<Door>) {
      const std::optional<Peer> peer = still_on_its_visit(id, goodbyes);
      if (!peer) since = now;
      if (!peer || (!mesh_.has_link(*peer) && now < since + kGivenUpWithin)) continue;
    }
    if (in_step_at >= since + kGoodbyesComeWithin && !freshness.is_fetching(Section::visits, now))
      found.ids.push_back(id);
  }
  return found;
}

}  // namespace tidemesh::meeting
