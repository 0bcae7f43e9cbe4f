#include "meeting/orders.h"

#include <cctype>

#include "base/algorithms.h"
#include "base/text.h"
#include "meeting/admission.h"
#include "meeting/attendance.h"

namespace tidemesh::meeting {
namespace {

using Verb = Action::Verb;
using Orders = Result<std::vector<Body>>;

constexpr size_t kShortestIdPrefix = 4;
constexpr int64_t kMostDays = 366;
// Somebody who dropped out of today's meeting without a goodbye is still in it.
constexpr Date kLongestMeeting = 12 * kHour;

struct Named {
  PeerId id;
  std::string name;
};

bool same_but_for_case(std::string_view a, std::string_view b) {
  return std::ranges::equal(a, b, [](uint8_t x, uint8_t y) { return std::tolower(x) == std::tolower(y); });
}

std::vector<Named> those_here(const Situation& at) {
  std::vector<Named> people;
  for (const Present* group : {&at.present, &at.outside}) {
    for (const Member* member : *group) {
      const Certificate* certificate = certificate_of(at.log, member->id, at.today);
      people.push_back({member->id, certificate ? certificate->name : member->name});
    }
  }
  return people;
}

std::vector<Named> those_who_have_been(const Situation& at) {
  std::vector<Named> people;
  for (const Entry& entry : at.log.all<Certificate>()) {
    if (const Removal* removal = entry.as<Removal>()) people.push_back({removal->who, removal->name});
  }
  for (const Attendee& attendee : attendance(at.log, at.present, at.today))
    people.push_back({attendee.id, attendee.name});
  return people;
}

Result<Named> find_person(const Situation& at, const std::string& who) {
  if (who.empty()) return fail("say who is meant, by name or id");
  // Anybody can take another's id for a name.
  const std::optional<PeerId> id = PeerId::parse(who);
  for (const auto group : {those_here, those_who_have_been}) {
    std::map<PeerId, std::string> fitting;
    for (const Named& each : group(at)) {
      const bool by_prefix = !id && who.size() >= kShortestIdPrefix && each.id.to_string().starts_with(who);
      if (id ? each.id == *id : by_prefix || same_but_for_case(each.name, who)) fitting[each.id] = each.name;
    }
    if (fitting.size() == 1) return Named{fitting.begin()->first, fitting.begin()->second};
    if (fitting.size() > 1) {
      return fail("{} people fit '{}'; use an id, such as {:.8} or {:.8}", fitting.size(), printable(who),
                  fitting.begin()->first.to_string(), fitting.rbegin()->first.to_string());
    }
  }
  if (id && *id != kEverybody) return Named{*id, ""};
  return fail("nobody in this meeting is called '{:.64}'; `tidemesh chair show` lists everybody",
              printable(who));
}

Result<Named> person_or_all(const Situation& at, const Action& action) {
  if (action.all && !action.who.empty()) return fail("name one person or all, not both");
  return action.all ? Named{kEverybody, ""} : find_person(at, action.who);
}

Orders one(Body order) { return std::vector{std::move(order)}; }

Result<> check_label(const std::string& text, const char* what) {
  if (text.size() > kMaxLabelBytes) return fail("{} may have at most {} bytes", what, kMaxLabelBytes);
  if (!is_plain_text(text)) return fail("{} must be one line of plain text", what);
  return {};
}

// Those who are admitted now, and of those who are away, all that came after `since` and may have meant to
// stay.
std::vector<RollPage> roll_of(const Situation& at, std::optional<Date> since,
                              std::vector<Fingerprint> more = {}) {
  std::vector<Fingerprint> members;
  for (const Member* member : at.present) members.push_back(fingerprint_of(member->id));
  for (const Attendee& each : attendance(at.log, at.present, at.today)) {
    const bool counts = !since || (each.arrived >= *since && !each.said_goodbye);
    if (counts && standing_of(at.log, each.id, at.today) != Standing::removed)
      members.push_back(fingerprint_of(each.id));
  }
  members.insert(members.end(), more.begin(), more.end());
  return make_roll(members);
}

Orders set_door(const Situation& at, DoorMode mode) {
  if (mode == DoorMode::open) return one(Door{mode});
  std::vector<Body> pages;
  for (RollPage& page : roll_of(at, at.today - std::min(at.today, kLongestMeeting)))
    pages.push_back(Door{mode, std::move(page)});
  return pages;
}

// Visits are forgotten in time, but whoever is on an earlier roll or has a ticket has been in too.
Orders replace_link(const Situation& at) {
  std::vector<Fingerprint> earlier;
  for (const Entry& entry : at.log.all<NewLink>()) {
    const std::vector<Fingerprint>& listed = entry.as<NewLink>()->roll.listed;
    earlier.insert(earlier.end(), listed.begin(), listed.end());
  }
  const std::optional<PeerId> ticket = current_ticket(at.log);
  for (const Entry& entry : at.log.all<Ticket>()) {
    if (entry.as<Ticket>()->key == ticket) earlier.push_back(fingerprint_of(entry.author));
  }
  std::vector<Body> pages;
  for (RollPage& page : roll_of(at, std::nullopt, std::move(earlier)))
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

Orders appoint(const Situation& at, const Named& person, bool chair) {
  const Entry* earlier = at.log.find({kTopic<Appointment>, person.id});
  if (at.log.is_chair(person.id) == chair)
    return fail("{} is {} a chair", person.name, chair ? "already" : "not");
  if (person.id == at.present.front()->id && !chair)
    return fail("the organiser is always a chair; hand the key over, and have its new holder do this");
  if (standing_of(at.log, person.id, at.today) == Standing::removed)
    return fail("{} has been removed; admit them first", person.name);
  return one(Appointment{person.id, chair, chair && earlier ? earlier->stamp : 0});
}

Orders about(const Situation& at, const Action& action, const Named& person) {
  switch (action.verb) {
    case Verb::mute:
    case Verb::unmute:
      return one(Mute{person.id, action.verb == Verb::mute});
    case Verb::lower_hand:
      return one(LowerHand{person.id});
    case Verb::admit:
      return admit(at, action, person);
    default:
      if (action.all) return fail("that is for one person at a time");
  }
  switch (action.verb) {
    case Verb::spotlight:
      if (place_of(at.log, person.id) == Place::barred)
        return std::vector<Body>{CameraOrder{person.id, Place::line}, Spotlight{person.id}};
      return one(Spotlight{person.id});
    case Verb::camera:
      return one(CameraOrder{person.id, action.place});
    case Verb::remove:
      if (at.log.is_chair(person.id))
        return fail("{} is a chair; the organiser must dismiss them first", person.name);
      return one(Removal{person.id, person.name});
    default:
      return appoint(at, person, action.verb == Verb::appoint);
  }
}

}  // namespace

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
