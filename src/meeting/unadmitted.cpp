#include "meeting/unadmitted.h"

#include "base/algorithms.h"
#include "meeting/clearance.h"

namespace tidemesh::meeting {
namespace {

// An order takes a second to spread, and the members' dates can be 5 s apart.
constexpr Date kRemovalTakes = 7000;

bool replaces(const Entry* later, const Entry& order) {
  return later && later->basis && contains(later->basis->replaces, order.name());
}

Date replaced_at(const Ledger& orders, const Entry& order) {
  Date first = kLatestDate;
  for (const Entry* later : orders.counting(order.subject())) {
    if (replaces(later, order)) first = std::min(first, orders.date_of(*later));
  }
  return first;
}

bool appoints(const Entry& word) {
  return word.as<Reappointment>() || (word.as<Appointment>() && word.as<Appointment>()->chair);
}

// The first date, from that one on, at which that member did not chair. A first appointment bears no date,
// and so counts from the beginning.
Date out_of_chair_from(const Chairs& chairs, const PeerId& id, Date date) {
  std::vector<const Entry*> words = chairs.entries_about(id);
  std::ranges::sort(words, {}, &Entry::stamp);
  for (auto word = words.begin(); word != words.end() && (*word)->stamp <= date + kDatesDifferBy; ++word) {
    if (!appoints(**word)) continue;
    const auto end = std::find_if(word, words.end(), [](const Entry* each) { return !appoints(*each); });
    if (end == words.end() || *word == chairs.term_of(id)) return kLatestDate;
    date = std::max(date, std::min<Date>((*end)->stamp, kLatestDate) + kRemovalTakes);
  }
  return date;
}

bool was_exempt(const Ledger& orders, const PeerId& id, Date date) {
  const auto covers = [&](const Entry* order) {
    const auto* certificate = order->as<Certificate>();
    return certificate && orders.date_of(*order) <= date + kDatesDifferBy && date < certificate->until;
  };
  return out_of_chair_from(orders.chairs(), id, date) > date ||
         std::ranges::any_of(orders.counting({kTopic<Certificate>, id}), covers);
}

// The holders' veiled names, and the dates.
std::multimap<Fingerprint, Date> badged_unawares(const Log& log, const PeerId& issuer, const Entry& closing) {
  const Ledger& orders = log.orders();
  const Date closed = orders.date_of(closing);
  const Date replaced = replaced_at(orders, closing);
  const auto shows_it = [&](EntryId name) {
    return name == closing.name() || replaces(orders.find(name), closing);
  };
  std::multimap<Fingerprint, Date> badged;
  for (const Entry& entry : log.between({kTopic<Badges>, issuer}, {kTopic<Badges>, issuer, UINT64_MAX})) {
    const Badges& batch = *entry.as<Badges>();
    if (std::ranges::any_of(batch.under, shows_it)) continue;
    for (const Badges::Given& given : batch.given) {
      const Date date = batch.started + given.at_ms;
      if (given.stay != kNoStay && closed < date && date < replaced) badged.emplace(given.name, date);
    }
  }
  return badged;
}

std::vector<const Entry*> closings_with_rolls(const Ledger& orders) {
  std::vector<const Entry*> closings;
  for (const Subject& subject : {kDoor, kLink}) {
    std::ranges::copy_if(orders.counting(subject), std::back_inserter(closings),
                         [&](const Entry* each) { return each->as<Closing>() && orders.keeps_annex(*each); });
  }
  return closings;
}

}  // namespace

std::vector<Unadmitted> find_unadmitted(const Log& log, const Attendance& attendance, const PeerId& issuer,
                                        Date today) {
  std::vector<Unadmitted> found;
  for (const Entry* closing : closings_with_rolls(log.orders())) {
    std::multimap<Fingerprint, Date> badged = badged_unawares(log, issuer, *closing);
    const auto may_have_been_in = [&](const Fingerprint& name, const PeerId* id) {
      return Clearance{log, name, id, today}.may_have_been_in_at(*closing);
    };
    std::erase_if(badged, [&](const auto& each) { return may_have_been_in(each.first, nullptr); });
    if (badged.empty()) continue;
    for (const PeerId& id : attendance.arrivals_since(log.orders().date_of(*closing))) {
      const auto [first, end] = badged.equal_range(veil_of(log.key(), id));
      for (const auto& [name, date] : std::ranges::subrange{first, end}) {
        if (!attendance.was_unadmitted(id, date, date) && !was_exempt(log.orders(), id, date) &&
            !may_have_been_in(name, &id))
          found.push_back({id, date});
      }
    }
  }
  return found;
}

bool outlasts_removal(const Ledger& orders, const Attendee& visit) {
  return std::ranges::any_of(orders.counting({kTopic<Certificate>, visit.id}), [&](const Entry* order) {
    const Date from = out_of_chair_from(orders.chairs(), visit.id,
                                        std::max(visit.arrived, orders.date_of(*order) + kRemovalTakes));
    return order->as<Removal>() && from <= std::max(visit.arrived, visit.left) &&
           from + kDatesDifferBy < replaced_at(orders, *order);
  });
}

}  // namespace tidemesh::meeting
