#include "meeting/chairs.h"

#include <ranges>

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

// In old logs no witness counted for a removal that was stamped this far after its dismissal.
constexpr Stamp kWildStamp = kLatestStamp / 2;

// It opens, admits, unmutes or unbars.
bool lets_in(const Entry& order) {
  return order.is<Door, Certificate, Amendment>() || (order.as<Mute>() && !order.as<Mute>()->on) ||
         (order.as<CameraOrder>() && order.as<CameraOrder>()->place != Place::barred);
}

}  // namespace

std::optional<PeerId> Chairs::is_about(const Entry& entry) {
  if (entry.as<Founding>()) return entry.author;
  if (entry.is<Appointment, Reappointment, Dismissal, OldDismissal>()) return entry.subject().who;
  return std::nullopt;
}

void Chairs::add(const Entry& entry) {
  if (entry.as<Founding>()) {
    founding_ = &entry;
    return;
  }
  Person& person = people_[entry.subject().who];
  person.entries.push_back(&entry);
  const auto add_page = [](Dismissed& dismissal, const RollPage& roll) {
    if (roll.pages == dismissal.pages) dismissal.held[roll.page].push_back(&roll);
  };
  if (const auto* page = entry.as<Dismissal>()) {
    const Dismissed first{entry.stamp, page->roll.pages, page->is_final, page->follows,
                          page->latest_named.value_or(kLatestStamp)};
    add_page(person.dismissals.try_emplace(page->number, first).first->second, page->roll);
  } else if (const auto* old = entry.as<OldDismissal>()) {
    const Dismissed first{entry.stamp, old->roll.pages};
    add_page(person.old.try_emplace({entry.stamp, old->roll.pages}, first).first->second, old->roll);
  } else if (entry.as<Appointment>() && !entry.as<Appointment>()->chair) {
    person.old.try_emplace({entry.stamp, 0}, Dismissed{entry.stamp});
  } else {
    person.terms.push_back({&entry});
  }
  for (Term& term : person.terms) term.endings = person.endings_of(*term.appointment);
}

std::set<uint64_t> Chairs::Person::followed_from(std::vector<uint64_t> numbers) const {
  std::set<uint64_t> followed;
  while (!numbers.empty()) {
    const uint64_t number = numbers.back();
    numbers.pop_back();
    if (followed.insert(number).second)
      std::ranges::copy(peek(dismissals, number).follows, std::back_inserter(numbers));
  }
  return followed;
}

Chairs::Endings Chairs::Person::endings_of(const Entry& appointment) const {
  const auto* again = appointment.as<Reappointment>();
  const std::set<uint64_t> followed = again ? followed_from(again->follows) : std::set<uint64_t>{};
  Endings endings;
  for (const auto& [number, dismissal] : dismissals) {
    if (!followed.contains(number)) endings.push_back(&dismissal);
  }
  for (const Dismissed& dismissal : old | std::views::values) {
    if (dismissal.stamp >= (again ? again->after_old : appointment.stamp)) endings.push_back(&dismissal);
  }
  return endings;
}

const Entry* Chairs::term_of(const PeerId& id) const {
  const Entry* latest = nullptr;
  for (const Term& term : peek(people_, id).terms) {
    if (term.endings.empty() && (!latest || term.appointment->order() > latest->order()))
      latest = term.appointment;
  }
  return latest;
}

std::vector<PeerId> Chairs::all() const {
  const auto ids = people_ | std::views::keys;
  return {ids.begin(), ids.end()};
}

size_t Chairs::dismissals_of(const PeerId& id) const {
  return peek(people_, id).dismissals.size() + peek(people_, id).old.size();
}

bool Chairs::is_half_dismissed(const PeerId& id) const {
  return std::ranges::any_of(peek(people_, id).terms, [](const Term& term) {
    return !term.endings.empty() && std::ranges::none_of(term.endings, &Dismissed::is_whole);
  });
}

std::vector<const Entry*> Chairs::unanswered_appointments(const PeerId& id) const {
  return filtered(entries_about(id), [&](const Entry* word) {
    const auto names_it = [&](const auto& each) { return contains(each.second.follows, word->id); };
    return word->is<Reappointment>() && std::ranges::none_of(people_.at(id).dismissals, names_it);
  });
}

bool Chairs::is_crossed(const PeerId& id) const {
  return !term_of(id) && !unanswered_appointments(id).empty();
}

bool Chairs::is_owed_appointment(const PeerId& id) const {
  if (!is_crossed(id)) return false;
  const std::vector<Term>& terms = people_.at(id).terms;
  return std::ranges::none_of(terms.front().endings, [&](const Dismissed* dismissal) {
    return std::ranges::all_of(terms, [&](const Term& term) { return contains(term.endings, dismissal); });
  });
}

bool Chairs::has_grounds(const Entry& order) const {
  if (founding_ && order.author == founding_->author) return true;
  return !is_about(order) && std::ranges::any_of(peek(people_, order.author).terms, [&](const Term& term) {
    return order.basis ? term.appointment->id == order.basis->term
                       : term.appointment->as<Appointment>() != nullptr;
  });
}

Chairs::Listed Chairs::lists(const Dismissed& dismissal, const Fingerprint& plain,
                             const Fingerprint& veiled) {
  if (dismissal.pages == 0) return Listed::no;
  const auto copies = dismissal.held.find(RollPage::page_of(veiled, dismissal.pages));
  if (copies == dismissal.held.end()) return Listed::page_missing;
  const auto has_it = [&](const RollPage* page) {
    return contains(page->listed, page->veiled ? veiled : plain);
  };
  return std::ranges::any_of(copies->second, has_it) ? Listed::yes : Listed::no;
}

Chairs::Listed Chairs::lists(const Dismissed& dismissal, const PeerId& member) const {
  return lists(dismissal, fingerprint_of(member), veil_of(key_, member));
}

std::vector<const Entry*> Chairs::pages_for(const Entry& order) const {
  const Fingerprint name = veil_of(key_, order.fingerprint());
  const Fingerprint witness = order.witness ? veil_of(key_, order.witness->by) : name;
  return filtered(entries_about(order.author), [&](const Entry* each) {
    const RollPage* roll = roll_of(each->body);
    const auto falls_on_it = [&](const Fingerprint& one) {
      return RollPage::page_of(one, roll->pages) == roll->page;
    };
    return roll != nullptr && (falls_on_it(name) || falls_on_it(witness));
  });
}

Chairs::Endings Chairs::Person::endings_over(const Entry& order) const {
  const auto term = std::ranges::find(terms, order.basis ? order.basis->term : 0,
                                      [](const Term& each) { return each.appointment->id; });
  if (term != terms.end()) return term->endings;
  Endings endings;
  for (const Dismissed& each : dismissals | std::views::values) endings.push_back(&each);
  return endings;
}

// All countersigned copies have one id, so one that does not count would keep out one that does.
bool Chairs::is_witness(const Entry& order, const PeerId& member) const {
  const Person& author = peek(people_, order.author);
  const auto names_it = [&](const Dismissed& each) { return lists(each, member) == Listed::yes; };
  return std::ranges::any_of(author.endings_over(order),
                             [&](const Dismissed* each) { return names_it(*each); }) ||
         (!order.basis && std::ranges::any_of(author.old | std::views::values, names_it));
}

// The rules of 0.2.0, frozen.
bool Chairs::counted_in_old_log(const Person& author, const Entry& order, const Fingerprint& name) const {
  const Entry* latest = nullptr;
  const Entry* termless = nullptr;
  for (const Entry* each : author.entries) {
    if (!each->as<Appointment>()) continue;
    if (!latest || each->order() > latest->order()) latest = each;
    if (each->term == 0 && (!termless || each->order() > termless->order())) termless = each;
  }
  if (latest && (!latest->as<Appointment>()->chair || order.stamp <= latest->as<Appointment>()->since))
    return false;
  const Dismissed* whole = nullptr;
  for (const Dismissed& each : author.old | std::views::values) {
    if (each.pages > 0 && each.is_whole()) whole = &each;
  }
  if (!whole) return true;
  const Entry* under = order.term != 0 ? latest : termless;
  if (under && std::min(under->stamp, order.term != 0 ? order.term : order.stamp) > whole->stamp) return true;
  return lists(*whole, order.fingerprint(), name) == Listed::yes ||
         (order.witness && order.stamp <= kWildStamp + whole->stamp &&
          lists(*whole, order.witness->by) == Listed::yes);
}

// A removal also waits for its witnesses' pages.
bool Chairs::is_spoken_for(const Endings& endings, const Entry& order, const Fingerprint& name) {
  const bool goes_by_stamp = !order.as<Removal>() && !order.as<LowerHand>();
  return std::ranges::any_of(endings, [&](const Dismissed* each) {
    return (goes_by_stamp && order.stamp > each->latest_named) ||
           lists(*each, {}, name) != Listed::page_missing;
  });
}

bool Chairs::lets_in_unchecked(const Entry& order) const {
  if (!order.basis || !lets_in(order) || !is_half_dismissed(order.author)) return false;
  const Person& author = people_.at(order.author);
  const Endings endings = author.endings_over(order);
  return !endings.empty() && !is_spoken_for(endings, order, veil_of(key_, order.fingerprint()));
}

bool Chairs::outlasts(const Person& author, const Endings& endings, const Entry& order,
                      const Fingerprint& name) const {
  // No order that stands may lapse while the pages come in.
  if (!is_spoken_for(endings, order, name)) return true;
  for (const Dismissed& each : author.dismissals | std::views::values) {
    if (lists(each, {}, name) == Listed::yes) return true;
  }
  return order.witness && std::ranges::none_of(endings, &Dismissed::is_final) &&
         std::ranges::any_of(
             endings, [&](const Dismissed* each) { return lists(*each, order.witness->by) == Listed::yes; });
}

Chairs::Force Chairs::force_of(const Entry& order, const Fingerprint& name) const {
  const auto found = people_.find(order.author);
  if (found == people_.end() || (founding_ && order.author == founding_->author)) return Force::full;
  const Person& author = found->second;
  if (!order.basis && !counted_in_old_log(author, order, name)) return Force::none;

  if (outlasts(author, author.endings_over(order), order, name)) return Force::full;

  if (!order.basis || lets_in(order) || !term_of(order.author)) return Force::lapsed;
  const bool is_refused = std::ranges::any_of(author.terms, [&](const Term& each) {
    const auto* again = each.appointment->as<Reappointment>();
    return again && each.endings.empty() && (again->refuses_all || contains(again->refused, order.name()));
  });
  return is_refused ? Force::lapsed : Force::revived;
}

std::vector<uint64_t> Chairs::to_follow(const PeerId& id, size_t most) const {
  const Person& person = peek(people_, id);
  std::vector<uint64_t> numbers;
  std::set<uint64_t> followed;
  for (const auto& [number, dismissal] : person.dismissals) {
    numbers.push_back(number);
    followed.insert(dismissal.follows.begin(), dismissal.follows.end());
  }
  std::ranges::sort(numbers, std::greater{}, [&](uint64_t number) {
    return std::pair{!followed.contains(number), person.dismissals.at(number).stamp};
  });
  numbers.resize(std::min(numbers.size(), most));
  return numbers;
}

std::vector<uint64_t> Chairs::latest_dismissals() const {
  std::set<std::pair<Stamp, uint64_t>, std::greater<>> all;
  for (const Person& person : people_ | std::views::values) {
    for (const auto& [number, dismissal] : person.dismissals) all.emplace(dismissal.stamp, number);
  }
  std::vector<uint64_t> numbers;
  std::ranges::copy(all | std::views::values | std::views::take(kMostNamed), std::back_inserter(numbers));
  return numbers;
}

bool Chairs::had_ended(const Entry& order, const std::vector<uint64_t>& named) const {
  if (!has_chaired(order.author)) return false;
  // A full list stands for all before its last too.
  Stamp unnamed_until = 0;
  for (const Person& person : people_ | std::views::values) {
    if (named.size() == kMostNamed && person.dismissals.contains(named.back()))
      unnamed_until = person.dismissals.at(named.back()).stamp;
  }
  const Person& author = people_.at(order.author);
  const Endings endings = author.endings_over(order);
  const auto is_known = [&](const auto& each) {
    return contains(endings, &each.second) &&
           (contains(named, each.first) || each.second.stamp <= unnamed_until);
  };
  const auto ends_it = [&](const Dismissed& each) { return contains(endings, &each); };
  return std::ranges::any_of(author.dismissals, is_known) ||
         std::ranges::any_of(author.old | std::views::values, ends_it);
}

Stamp Chairs::after_old(const PeerId& id) const {
  return has_chaired(id) && !people_.at(id).old.empty() ? people_.at(id).old.rbegin()->second.stamp + 1 : 0;
}

}  // namespace tidemesh::meeting
