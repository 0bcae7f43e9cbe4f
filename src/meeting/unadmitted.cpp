#include "meeting/unadmitted.h"

#include "base/algorithms.h"
#include "meeting/clearance.h"

namespace tidemesh::meeting {
namespace {

// A host that is away for longer has seldom any of its badges left.
constexpr Date kJudgedFor = 31 * kDay;
// As for a roll.
constexpr Date kStayLasts = kDay / 2;

// An order that knew of a visit which ended at `over` has no bearing on it.
Date replaced_at(const Ledger& orders, const Entry& order, Date over = kLatestDate) {
  Date first = kLatestDate;
  size_t old = 0;
  for (const Entry* later : orders.counting(order.subject())) {
    if (!replaces(*later, order) || OrderTime{orders, *later}.knew(over)) continue;
    first = std::min(first, orders.date_of(*later));
    old += !later->basis;
  }
  // A folder may have kept only the latest two old admissions, so another may have come at once.
  return old > 1 ? orders.date_of(order) : first;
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
    const Entry* order = orders.find(name);
    return name == closing.name() || (order != nullptr && replaces(*order, closing));
  };
  std::multimap<Fingerprint, Date> badged;
  for (const Entry& entry : log.all_by<Badges>(issuer)) {
    const Badges& batch = *entry.as<Badges>();
    if (std::ranges::any_of(batch.under, shows_it)) continue;
    for (const Badges::Given& given : batch.given) {
      const Date date = batch.started + given.at_ms;
      if (given.stay != kNoStay && closed < date && date < replaced) badged.emplace(given.name, date);
    }
  }
  return badged;
}

// Without its roll, only a door's can be judged: nothing shows who had a link.
std::vector<const Entry*> closings_to_judge(const Ledger& orders, Date today) {
  std::vector<const Entry*> closings;
  for (const Subject& subject : {kDoor, kLink}) {
    std::ranges::copy_if(orders.counting(subject), std::back_inserter(closings), [&](const Entry* each) {
      return each->as<Closing>() &&
             (orders.keeps_annex(*each) || (subject == kDoor && orders.date_of(*each) + kJudgedFor > today));
    });
  }
  return closings;
}

// From when it went on under the latest removal that it outlasted. One that it spans was only a short
// absence, unless it broke off late.
std::optional<Date> last_while_removed(const Ledger& orders, const Attendance& attendance,
                                       const Attendee& visit, Date until) {
  std::optional<Date> last;
  for (const Entry* order : orders.counting({kTopic<Certificate>, visit.id})) {
    if (order->as<Removal>() == nullptr || OrderTime{orders, *order}.knew(until)) continue;
    const Date from = out_of_chair_from(orders.chairs(), visit.id,
                                        std::max(visit.arrived, orders.date_of(*order) + kRemovalTakes));
    const Date replaced = replaced_at(orders, *order, until);
    if (from <= until && from + kDatesDifferBy < replaced &&
        (from == visit.arrived || until <= replaced ||
         attendance.broke_off_between(visit.id, from, replaced)))
      last = std::max(last.value_or(0), from);
  }
  return last;
}

// The date of the first order of that kind since then.
template <typename Kind>
Date first_after(const Ledger& orders, const Subject& subject, Date date, Date over = kLatestDate) {
  Date first = kLatestDate;
  for (const Entry* order : orders.counting(subject)) {
    if (order->as<Kind>() != nullptr && (order->basis || order->as<Certificate>()) &&
        orders.date_of(*order) >= date && !OrderTime{orders, *order}.knew(over))
      first = std::min(first, orders.date_of(*order));
  }
  return first;
}

// An open door does not let in somebody whom a new link may have kept out.
Date opened_after(const Ledger& orders, Date date) {
  const bool has_new_link = first_after<Closing>(orders, kLink, date - std::min(date, kDay)) <= date;
  return has_new_link ? kLatestDate : first_after<Door>(orders, kDoor, date);
}

}  // namespace

std::vector<Unadmitted> find_unadmitted(const Log& log, const Attendance& attendance, const PeerId& issuer,
                                        Date today) {
  std::vector<Unadmitted> found;
  for (const Entry* closing : closings_to_judge(log.orders(), today)) {
    std::multimap<Fingerprint, Date> badged = badged_unawares(log, issuer, *closing);
    const bool has_roll = log.orders().keeps_annex(*closing);
    const Date closed = log.orders().date_of(*closing);
    const std::set<PeerId> earlier =
        has_roll || badged.empty()
            ? std::set<PeerId>{}
            : attendance.perhaps_in_between(closed - std::min(closed, kStayLasts), closed + kDatesDifferBy);
    const auto may_have_been_in = [&](const Fingerprint& name, const PeerId* id) {
      if (!has_roll) return id != nullptr && earlier.contains(*id);
      return Clearance{log, name, id, today}.may_have_been_in_at(*closing);
    };
    std::erase_if(badged, [&](const auto& each) { return may_have_been_in(each.first, nullptr); });
    if (badged.empty()) continue;
    for (const PeerId& id : attendance.arrivals_since(closed)) {
      const auto [first, end] = badged.equal_range(veil_of(log.key(), id));
      for (const auto& [name, date] : std::ranges::subrange{first, end}) {
        if (!attendance.last_unadmitted(id, date, date) && !was_exempt(log.orders(), id, date) &&
            !may_have_been_in(name, &id))
          found.push_back({id, date});
      }
    }
  }
  return found;
}

std::vector<PeerId> late_issuers(const Log& log) {
  std::vector<PeerId> issuers;
  for (const Subject& subject : {kDoor, kLink}) {
    const Entry* closing = log.find(subject);
    if (closing == nullptr || closing->as<Closing>() == nullptr) continue;
    const Date known_by = log.orders().date_of(*closing) + kRemovalTakes;
    for (const Entry& entry : log.all<Badges>()) {
      const Badges& batch = *entry.as<Badges>();
      const bool is_late = !batch.given.empty() && batch.started + batch.given.back().at_ms > known_by;
      if (is_late && !contains(batch.under, closing->name())) issuers.push_back(entry.author);
    }
  }
  sort_unique(issuers);
  return issuers;
}

void mark_unadmitted(std::vector<Attendee>& rows, const Ledger& orders, const Attendance& attendance) {
  std::vector<Attendee> rests;
  for (Attendee& row : rows) {
    const Date until = row.until();
    const std::optional<Date> removed = last_while_removed(orders, attendance, row, until);
    const std::optional<Date> out = std::max(removed, attendance.last_unadmitted(row.id, row.arrived, until));
    if (!out) continue;
    const Date let_in = std::min(first_after<Certificate>(orders, {kTopic<Certificate>, row.id}, *out, until),
                                 removed ? kLatestDate : opened_after(orders, *out));
    row.admitted = let_in <= row.arrived;
    if (row.admitted || let_in + kDatesDifferBy >= until) continue;
    rests.push_back({row.id, row.name, let_in, row.left, row.end});
    std::swap(rests.back().witness, row.witness);
    row.left = let_in;
    row.end = Attendee::End::admitted;
  }
  if (rests.empty()) return;
  rows.insert(rows.end(), rests.begin(), rests.end());
  std::ranges::stable_sort(rows, {}, &Attendee::arrived);
}

}  // namespace tidemesh::meeting
