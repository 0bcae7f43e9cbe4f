#include "meeting/orders.h"

#include "base/algorithms.h"
#include "meeting/admission.h"
#include "meeting/attendance.h"
#include "meeting/naming.h"
#include "meeting/stamps.h"

namespace tidemesh::meeting {
namespace {

using Verb = Action::Verb;
using Orders = Result<std::vector<Body>>;

constexpr int64_t kMostDays = 366;

Result<Named> person_or_all(const Situation& at, const Action& action) {
  if (action.all && !action.who.empty()) return fail("name one person or all, not both");
  return action.all ? Named{kEverybody, ""} : find_person(at, action.who, action.verb == Verb::appoint);
}

Orders one(Body order) { return std::vector{std::move(order)}; }

Result<> check_label(const std::string& text, const char* what) {
  if (text.size() > kMaxLabelBytes) return fail("{} may have at most {} bytes", what, kMaxLabelBytes);
  if (!is_plain_text(text)) return fail("{} must be one line of plain text", what);
  return {};
}

// Those who are admitted now, and of those who are away, all that were seen in on a visit that `counts`. Each
// of those is in the attendance, where a chair can look them over.
std::vector<Fingerprint> members_of(const Situation& at,
                                    const std::function<bool(const OldRow&, const Sight&)>& counts) {
  std::vector<Fingerprint> members;
  for (const Member* member : at.present) {
    if (!at.ghosts.contains(member->id)) members.push_back(fingerprint_of(member->id));
  }
  for (const OldRow& each : attendance(at.log, at.present, at.today)) {
    const auto seen = at.seen.find(fingerprint_of(each.id));
    if (seen != at.seen.end() && !at.log.is_removed(each.id) && counts(each, seen->second))
      members.push_back(seen->first);
  }
  return members;
}

bool is_full(const RollPage& page) { return page.listed.size() == RollPage::kMostListed; }

// The names must be veiled. A flooder can make up keys that all fall on one page, so those with the most
// credit come first. One whom nobody has seen is on an earlier roll, or has only just come.
std::vector<RollPage> roll_by_credit(const Situation& at, std::vector<Fingerprint> names) {
  // Whoever is taken for a ghost may have to be added, and a page that is full has no room for that.
  std::set<Fingerprint> doubted;
  for (const PeerId& id : at.ghosts) {
    const Fingerprint name = veil_of(at.log.key(), fingerprint_of(id));
    if (!contains(names, name)) doubted.insert(name);
  }
  const std::ptrdiff_t undoubted = std::ssize(names);
  names.insert(names.end(), doubted.begin(), doubted.end());
  std::vector<RollPage> roll = make_roll(names, true);
  // It takes long to veil all who have been seen, and only a page that is full leaves anybody off.
  if (roll.size() == RollPage::kMostPages && std::ranges::any_of(roll, is_full)) {
    Credits credits;
    for (const Fingerprint& name : names) credits[name] = kFullCredit / 2;
    for (const auto& [member, sight] : at.seen) credits[veil_of(at.log.key(), member)] = sight.credit;
    std::ranges::stable_sort(names.begin(), names.begin() + undoubted, std::greater{},
                             [&](const Fingerprint& name) { return credits.at(name); });
    roll = make_roll(names, true);
  }
  for (RollPage& page : roll)
    std::erase_if(page.listed, [&](const Fingerprint& name) { return doubted.contains(name); });
  return roll;
}

std::vector<Fingerprint> veiled(const Situation& at, const auto& members) {
  std::vector<Fingerprint> names;
  for (const Fingerprint& member : members) names.push_back(veil_of(at.log.key(), member));
  return names;
}

Orders set_door(const Situation& at, DoorMode mode) {
  if (mode == DoorMode::open) return one(Door{mode});
  std::vector<Body> pages;
  const Date since = at.today - std::min(at.today, kLongestMeeting);
  const Goodbyes goodbyes{at.log, kLatestDate};
  // Somebody who is shut out may have been seen in, by members who had yet to hear of that.
  const auto meant_to_stay = [&](const OldRow& each, const Sight& sight) {
    // If nobody saw it go, it stayed for as long as it was seen.
    const Date last_in = std::max(each.arrived, each.left == 0                  ? sight.time
                                                : each.left <= at.today + kHour ? each.left
                                                                                : 0);
    return std::min(last_in, sight.time + kSightingLasts) >= since &&
           !goodbyes.end(*at.log.find({kTopic<Visit>, each.id, static_cast<uint32_t>(each.run)})) &&
           passes_door(at.log, each.id, at.today);
  };
  for (RollPage& page : roll_by_credit(at, veiled(at, members_of(at, meant_to_stay))))
    pages.push_back(Door{mode, std::move(page)});
  return pages;
}

// Visits are forgotten in time, but whoever is on an earlier roll, or was seen with a ticket, has been in
// too.
Orders replace_link(const Situation& at) {
  const auto passes = [&](const OldRow& each, const Sight&) {
    return passes_link(at.log, each.id, at.today);
  };
  std::vector<Fingerprint> earlier = veiled(at, members_of(at, passes));
  std::vector<Fingerprint> planted = veiled(at, discredited(at.log, at.seen));
  std::ranges::sort(planted);
  for (const Entry& entry : at.log.all<NewLink>()) {
    RollPage page = entry.as<NewLink>()->roll;
    page.veil(at.log.key());
    std::ranges::copy_if(page.listed, std::back_inserter(earlier),
                         [&](const Fingerprint& name) { return !std::ranges::binary_search(planted, name); });
  }
  const std::optional<PeerId> ticket = current_ticket(at.log);
  for (const Entry& entry : at.log.all<Ticket>()) {
    // Those who only wait at the door have tickets too.
    if (entry.as<Ticket>()->key == ticket && at.seen.contains(fingerprint_of(entry.author)))
      earlier.push_back(veil_of(at.log.key(), fingerprint_of(entry.author)));
  }
  std::vector<Body> pages;
  for (RollPage& page : roll_by_credit(at, earlier))
    pages.push_back(NewLink{at.next_ticket, std::move(page)});
  return pages;
}

Orders admit(const Situation& at, const Action& action, const Named& person) {
  if (action.days < 1 || action.days > kMostDays) return fail("a certificate lasts 1 to {} days", kMostDays);
  const Date until = at.today + static_cast<Date>(action.days) * kDay;
  if (!action.all) {
    const std::string& name = action.text.empty() ? person.name : action.text;
    if (name.empty()) return fail("give the name that you vouch for");
    return check_label(name, "a name").and_then([&] { return one(Certificate{person.id, name, until}); });
  }
  std::vector<Body> certificates;
  for (const Member* member : at.outside) {
    if (standing_of(at.log, member->id, at.today) == Standing::waiting)
      certificates.push_back(Certificate{member->id, member->name, until});
  }
  if (certificates.empty()) return fail("nobody is waiting");
  return certificates;
}

Orders appoint(const Situation& at, const Named& person) {
  if (at.log.is_chair(person.id)) return fail("{} is already a chair", person.name);
  if (standing_of(at.log, person.id, at.today) == Standing::removed)
    return fail("{} has been removed; admit them first", person.name);
  return one(appointment_of(at.log, person.id));
}

// By the pages that are here of the dismissal to which this page belongs.
bool leaves_out(const Log& log, const Entry& any_page, const Fingerprint& name) {
  const auto& [who, roll] = *any_page.as<Dismissal>();
  const Entry* page =
      log.find(subject_of_page(who, any_page.stamp, roll.pages, RollPage::page_of(name, roll.pages)));
  return page && !page->as<Dismissal>()->roll.lists(log.key(), name);
}

// It names what stands, since a dismissed chair could go on signing new orders with old stamps. Dismissing
// somebody a second time names no witnesses, which shuts out one who helps them to that.
Orders dismiss(const Situation& at, const Named& person) {
  const bool chairs = at.log.is_chair(person.id);
  // Merely trying again must not shut out the witnesses of the first.
  const bool has_witnesses = std::ranges::any_of(at.log.all<Certificate>(), [&](const Entry& order) {
    return order.author == person.id && order.witness;
  });
  const bool finishes = !chairs && at.log.is_half_dismissed(person.id);
  if (!chairs && !has_witnesses && !finishes) return fail("{} is not a chair", person.name);
  if (person.id == at.present.front()->id)
    return fail("the organiser is always a chair; hand the key over, and have its new holder do this");

  std::vector<const Entry*> standing;
  for (const auto& [id, order] : at.log.by_id(Section::orders)) {
    // A hand has to be stamped after the last lowering, and has less room than an order.
    const bool jams_hands = order->as<LowerHand>() && order->stamp > kLatestDate + at.today;
    if (order->author == person.id && !is_wild(order->stamp, at.today) && !jams_hands)
      standing.push_back(order);
  }
  // Should a flood of orders overflow the roll, it is certificates that are left out.
  const auto certificates =
      std::ranges::stable_partition(standing, [](const Entry* order) { return !order->as<Certificate>(); });
  std::vector<Fingerprint> names;
  if (chairs || finishes) names = members_of(at, [](const OldRow&, const Sight&) { return true; });
  std::erase(names, fingerprint_of(person.id));
  // Nor may made-up members take the place of a real witness, or of a removal.
  std::ranges::stable_sort(names, std::greater{}, [&](const Fingerprint& name) {
    return at.seen.contains(name) ? at.seen.at(name).credit : kCreditOfListed;
  });
  const auto lesser = std::ranges::find_if(names, [&](const Fingerprint& name) {
    return !at.seen.contains(name) || at.seen.at(name).credit < kFullCredit;
  });
  std::vector<Fingerprint> orders;
  for (const Entry* order : standing) orders.push_back(order->fingerprint());
  const auto first_certificate = orders.end() - std::ssize(certificates);
  names.insert(lesser, orders.begin(), first_certificate);
  names.insert(names.end(), first_certificate, orders.end());
  // Those who were away have yet to be told of these. Each stays lifted, by an order that stands.
  for (const Entry* stop : at.log.lifted_stops_by(person.id)) {
    if (!is_wild(at.log.find(stop->subject())->stamp, at.today)) names.push_back(stop->fingerprint());
  }
  if (finishes) {
    const Entry& half = *at.log.dismissal_of(person.id);
    std::erase_if(names, [&](const Fingerprint& name) { return leaves_out(at.log, half, name); });
  }

  std::vector<Body> pages;
  for (RollPage& page : make_roll(names)) pages.push_back(Dismissal{person.id, std::move(page)});
  return pages;
}

// The next order about everybody replaces this one. Those who were muted by name must not be so again then,
// as a chair would.
Orders unmute(const Log& log, const PeerId& who) {
  std::vector<Body> orders{Mute{who, false}};
  for (const Entry& order : log.all<Mute>()) {
    const Mute& own = *order.as<Mute>();
    if (who == kEverybody && own.on && own.who != kEverybody) orders.push_back(Mute{own.who, false});
  }
  return orders;
}

Orders about(const Situation& at, const Action& action, const Named& person) {
  switch (action.verb) {
    case Verb::mute:
      return one(Mute{person.id, true});
    case Verb::unmute:
      return unmute(at.log, person.id);
    case Verb::lower_hand:
      return one(LowerHand{person.id});
    case Verb::admit:
      return admit(at, action, person);
    default:
      if (action.all) return fail("that is for one person at a time");
  }
  switch (action.verb) {
    case Verb::spotlight:
      return one(Spotlight{person.id});
    case Verb::camera:
      return one(CameraOrder{person.id, action.place});
    case Verb::remove:
      if (at.log.is_chair(person.id))
        return fail("{} is a chair; the organiser must dismiss them first", person.name);
      return one(Removal{person.id, person.name});
    default:
      return action.verb == Verb::appoint ? appoint(at, person) : dismiss(at, person);
  }
}

}  // namespace

bool has_roll(const Action& action) {
  return action.verb == Verb::new_link || action.verb == Verb::dismiss ||
         (action.verb == Verb::door && action.door != DoorMode::open);
}

Appointment appointment_of(const Log& log, const PeerId& id) {
  const Entry* earlier = log.latest_appointment(id);
  if (!earlier) return {id};
  const Appointment& terms = *earlier->as<Appointment>();
  return {id, true, terms.chair ? terms.since : earlier->stamp};
}

Orders draft_orders(const Situation& at, const Action& action) {
  switch (action.verb) {
    case Verb::places:
      if (action.count < 1 || action.count > static_cast<int64_t>(kMaxPlaces))
        return fail("there can be 1 to {} camera places", kMaxPlaces);
      return one(Places{static_cast<uint64_t>(action.count)});
    case Verb::door:
      return set_door(at, action.door);
    case Verb::new_link:
      return replace_link(at);
    case Verb::title:
      return check_label(action.text, "a title").and_then([&] { return one(Title{action.text}); });
    default:
      if (action.verb == Verb::spotlight && action.who.empty()) return one(Spotlight{kEverybody});
      return person_or_all(at, action).and_then([&](const Named& person) {
        return about(at, action, person);
      });
  }
}

}  // namespace tidemesh::meeting
