#include "meeting/ledger.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

// Of one author, kind and page: the latest may turn out to be void while the one before it stands.
constexpr size_t kKeptByStamp = 2;
// The past also rests on earlier admissions and removals. This is five years of monthly renewals.
constexpr size_t kAdmissionsKeptByStamp = 64;
// A dismissed chair can go on signing. So there is room for three years of daily votes, which are part of the
// record even when they are void, and beside them for a lock on 5,000 people.
constexpr std::array<size_t, 2> kMostLapsed{2560, 256};
constexpr size_t kOfTheRecord = 0;
// Beside those that nothing has replaced, so that a node which lacks one link of the chain still follows it.
constexpr size_t kRecentNamed = 8;
// A closing keeps its roll while a live order names it among its first, and until more whole rolls than this
// have followed it.
constexpr size_t kEarlierRollsKept = 2;

bool goes_by_stamp(const Entry& order) { return !order.basis || order.as<LowerHand>(); }

size_t kept_by_stamp(const Entry& order) {
  return order.subject().topic == kTopic<Certificate> ? kAdmissionsKeptByStamp : kKeptByStamp;
}

bool is_annex(const Entry& order) { return order.is<Roll, Amendment, Redating, Assignments>(); }

// The order that it goes with, or zero.
EntryId annexed_to(const Entry& order) { return is_annex(order) ? order.subject().which : 0; }

// Whether they are about one thing, and cannot both be in force.
bool have_rivals(const Entry& order) { return !is_annex(order) && !order.as<Unknown>(); }

int strictness_of(const Entry& order) {
  return order.subject() == kDoor ? static_cast<int>(mode_of(order)) : is_stop(order);
}

bool is_same_page(const Entry& a, const Entry& b) {
  const RollPage *one = roll_of(a.body), *other = roll_of(b.body);
  return !one || (one->pages == other->pages && one->page == other->page);
}

uint64_t page_of(const Entry& order, const Fingerprint& name) {
  return order.witness ? RollPage::kMostPages : RollPage::page_of(name, RollPage::kMostPages);
}

size_t room_if_lapsed(const Entry& order) {
  return order.is<Question, VoteClosed, Captioner>() ? kOfTheRecord : 1;
}

// Each comes after the order that it goes with. Or which are kept would depend on which came first.
std::pair<int, EntryId> rank_if_lapsed(const Entry& order) {
  if (order.as<Redating>()) return {4, order.name()};
  // These are many, and matter for a moment. A closed vote names the admissions of its voters.
  if (order.is<Mute, LowerHand, CameraOrder, Spotlight>()) return {3, order.name()};
  return {order.as<Certificate>() ? 2 : is_annex(order), order.name()};
}

}  // namespace

DoorMode mode_of(const Entry& order) {
  return order.as<Door>() ? order.as<Door>()->mode : order.as<Closing>()->mode;
}

bool is_stop(const Entry& order) {
  return order.as<Removal>() || (order.as<Mute>() && order.as<Mute>()->on) ||
         (order.as<CameraOrder>() && order.as<CameraOrder>()->place == Place::barred);
}

bool say_the_same(const Entry& a, const Entry& b) {
  if (a.subject() == kLink) return &a == &b;
  if (a.as<Title>()) return a.as<Title>()->text == b.as<Title>()->text;
  if (a.as<Spotlight>()) return a.as<Spotlight>()->who == b.as<Spotlight>()->who;
  if (a.as<Captioner>()) return a.as<Captioner>()->who == b.as<Captioner>()->who;
  if (a.as<Rooms>()) return &a == &b || (a.as<Rooms>()->names.empty() && b.as<Rooms>()->names.empty());
  if (a.as<Interpreter>()) return a.as<Interpreter>()->language == b.as<Interpreter>()->language;
  if (a.as<Deadline>()) return a.as<Deadline>()->ms == b.as<Deadline>()->ms;
  if (a.as<Places>()) return a.as<Places>()->count == b.as<Places>()->count;
  if (a.as<CameraOrder>()) return a.as<CameraOrder>()->place == b.as<CameraOrder>()->place;
  return strictness_of(a) == strictness_of(b);
}

bool Ledger::has_grounds(const Entry& order) const {
  const Entry* annexed = find(annexed_to(order));
  const bool fits =
      annexed &&
      (order.as<Redating>() || (order.as<Assignments>() ? !!annexed->as<Rooms>() : !!annexed->as<Closing>()));
  return chairs_.has_grounds(order) && (!is_annex(order) || fits);
}

bool Ledger::drops_votes() const {
  return std::ranges::any_of(signers_ | std::views::values, [](const Signer& signer) {
    return signer.lapsed[kOfTheRecord].size() >= kMostLapsed[kOfTheRecord];
  });
}

bool Ledger::has_room_for(const Entry& order) const {
  // There is always room to dismiss the chair who has used it all.
  if (Chairs::is_about(order) || order.witness) return true;
  if (order.as<Certificate>()) return certificates_ < kMostCertificates;
  const Signer& signer = peek(signers_, order.author);
  return signer.orders.size() - signer.certificates < kMostOfOneChair;
}

bool Ledger::is_spent(const Entry& order) const {
  if (Chairs::is_about(order)) return order.as<Founding>() && chairs_.founding();
  if (const Entry* held = find(order.name()); held && (held->witness || !order.witness)) return true;
  if (const Entry* annexed = find(annexed_to(order));
      annexed && !order.as<Redating>() && !keeps_annex(*annexed))
    return true;
  const Chairs::Force force = chairs_.force_of(order, veil_of(key_, order.fingerprint()));
  if (force == Chairs::Force::lapsed && signers_.contains(order.author)) {
    const size_t room = room_if_lapsed(order);
    const auto& lapsed = signers_.at(order.author).lapsed[room];
    return lapsed.size() >= kMostLapsed[room] && rank_if_lapsed(order) > *lapsed.rbegin();
  }
  return force == Chairs::Force::none || outranking(order).size() >= kept_by_stamp(order);
}

std::vector<const Ledger::Order*> Ledger::outranking(const Entry& order) const {
  if (!goes_by_stamp(order) || !have_rivals(order)) return {};
  return filtered(peek(matters_, order.subject()).by_stamp, [&](const Order* each) {
    const Entry& other = *each->entry;
    return each->counts && other.author == order.author && other.body.index() == order.body.index() &&
           is_stop(other) == is_stop(order) && is_same_page(other, order) && other.order() > order.order();
  });
}

bool Ledger::keeps_annex(const Entry& order) const {
  return rolls_needed_.contains(order.name()) || !is_replaced(order.subject(), order) ||
         std::ranges::any_of(live(order.subject()), [&](const Entry* each) {
           return each->basis &&
                  contains(each->basis->replaces | std::views::take(kEarlierRollsKept), order.name());
         });
}

bool Ledger::has_whole_roll(const Entry& closing) const {
  return annex_of(closing).pages.size() >= std::max<uint64_t>(closing.as<Closing>()->pages, 1);
}

bool Ledger::awaits_pages(const Entry& closing) const {
  return counts(closing) && keeps_annex(closing) && !has_whole_roll(closing) &&
         std::ranges::none_of(amendments_of(closing),
                              [](const Entry* each) { return each->as<Amendment>()->gives_pages_up(); });
}

std::vector<const Entry*> Ledger::continued_by(const Entry& closing) const {
  std::vector<const Entry*> closings;
  for (const EntryId name : closing.as<Closing>()->continues) {
    if (const Entry* earlier = find(name); earlier && earlier->as<Closing>()) closings.push_back(earlier);
  }
  if (closings.size() == closing.as<Closing>()->continues.size()) return closings;
  std::vector<const Entry*> named;
  for (const EntryId name : closing.basis->replaces) {
    if (const Entry* earlier = find(name); earlier && earlier->basis) named.push_back(earlier);
  }
  for (const Entry* earlier : named) {
    const auto replaces_it = [&](const Entry* each) {
      return contains(each->basis->replaces, earlier->name());
    };
    if (earlier->as<Closing>() && !contains(closings, earlier) && std::ranges::none_of(named, replaces_it))
      closings.push_back(earlier);
  }
  return closings;
}

// A review of all that chair's orders for each of thousands of pages would stop the node.
bool Ledger::changes_nothing(const Dismissal& page) const {
  const auto& by_page = peek(signers_, page.who).by_page;
  const auto stands = [&](EntryId name) {
    const Order& order = orders_.at(name);
    return order.counts && chairs_.force_of(*order.entry, order.name) == Chairs::Force::full;
  };
  const auto all_stand = [&](uint64_t place) { return std::ranges::all_of(peek(by_page, place), stands); };
  for (uint64_t place = page.roll.page; place < RollPage::kMostPages; place += page.roll.pages) {
    if (!all_stand(place)) return false;
  }
  return all_stand(RollPage::kMostPages);
}

Ledger::Change Ledger::add(const Entry& entry) {
  Change change;
  if (const std::optional<PeerId> about = Chairs::is_about(entry)) {
    const auto* page = entry.as<Dismissal>();
    const auto is_of_it = [&](const Entry* word) {
      return word->as<Dismissal>() && word->as<Dismissal>()->number == page->number;
    };
    const bool is_further_page = page && std::ranges::any_of(chairs_.entries_about(*about), is_of_it);
    chairs_.add(entry);
    if (is_further_page && changes_nothing(*page)) return change;
    review(*about, change);
    let_rolls_go(change);
    return change;
  }
  // A countersigned copy takes the place of the plain one.
  if (orders_.contains(entry.name())) drop(entry.name(), change);
  Order& order =
      orders_.emplace(entry.name(), Order{&entry, veil_of(key_, entry.fingerprint())}).first->second;
  Signer& signer = signers_[entry.author];
  signer.orders.insert(entry.name());
  signer.by_page[page_of(entry, order.name)].insert(entry.name());
  signer.certificates += entry.as<Certificate>() != nullptr;
  certificates_ += entry.as<Certificate>() != nullptr;
  Matter& matter = matters_[entry.subject()];
  matter.all.push_back(&order);
  if (goes_by_stamp(entry)) matter.by_stamp.push_back(&order);

  const Chairs::Force force = chairs_.force_of(entry, order.name);
  order.counts = force == Chairs::Force::full;
  const size_t room = room_if_lapsed(entry);
  if (!order.counts) signer.lapsed[room].insert(rank_if_lapsed(entry));
  enter(order);
  const Entry* annexed = find(annexed_to(entry));
  const Subject subject = annexed && entry.as<Redating>() ? annexed->subject() : entry.subject();
  rank(subject, matters_[subject]);
  change.subjects.insert(subject);
  if (is_annex(entry) && !entry.as<Redating>()) with_rolls_.insert(annexed_to(entry));
  if (!order.counts && (chairs_.term_of(entry.author) || signer.lapsed[room].size() > kMostLapsed[room]))
    review(entry.author, change);
  if (orders_.contains(entry.name())) trim(entry, change);
  if (subject == kDoor || subject == kLink || entry.as<Roll>() || entry.as<Rooms>() ||
      force == Chairs::Force::lapsed)
    let_rolls_go(change);
  return change;
}

// Lets go of what that order has made needless.
void Ledger::trim(const Entry& order, Change& change) {
  std::vector<EntryId> needless;
  if (goes_by_stamp(order)) {
    for (const Order* each : matters_.at(order.subject()).by_stamp) {
      if (each->counts && each->entry->author == order.author && is_same_page(*each->entry, order) &&
          outranking(*each->entry).size() >= kept_by_stamp(order))
        needless.push_back(each->entry->name());
    }
  }
  for (const EntryId name : needless) drop(name, change);
}

// A roll with a page missing can stand in for no other, so it makes none needless.
void Ledger::let_rolls_go(Change& change) {
  rolls_needed_.clear();
  for (const Subject& subject : {kDoor, kLink}) {
    std::multimap<size_t, const Entry*> due;  // by the whole rolls that follow each
    for (const Entry* order : live(subject)) {
      if (order->as<Closing>()) due.emplace(0, order);
    }
    for (const size_t most = rolls_needed_.size() + kMostClosingsSeen;
         !due.empty() && rolls_needed_.size() < most;) {
      const auto [followers, closing] = *due.begin();
      due.erase(due.begin());
      if (followers > kEarlierRollsKept || !rolls_needed_.insert(closing->name()).second) continue;
      for (const Entry* earlier : continued_by(*closing))
        due.emplace(followers + has_whole_roll(*closing), earlier);
    }
  }
  std::vector<EntryId> needless;
  std::erase_if(with_rolls_, [&](EntryId id) {
    const Entry* closing = find(id);
    if (closing && keeps_annex(*closing)) return false;
    for (const size_t topic : {kTopic<Roll>, kTopic<Amendment>, kTopic<Assignments>}) {
      for (const Order* each : matters_[{topic, {}, id}].all) needless.push_back(each->entry->name());
    }
    return true;
  });
  for (const EntryId name : needless) drop(name, change);
}

void Ledger::enter(const Order& order) {
  const Entry& entry = *order.entry;
  Matter& matter = matters_.at(entry.subject());
  if (have_rivals(entry)) {
    if (order.counts || matter.replaced.contains(entry.name())) replace(entry.subject(), matter, entry);
    if (order.counts) matter.live.push_back(&entry);
    return;
  }
  if (!order.counts || entry.as<Unknown>() || entry.as<Assignments>()) return;
  Annex& annex = annexes_[annexed_to(entry)];
  if (entry.as<Amendment>()) return annex.amendments.push_back(&entry);
  // Only its own author says what an order meant.
  if (const Entry* annexed = find(annexed_to(entry)); annexed && annexed->author != entry.author) return;
  const Entry*& place = entry.as<Roll>() ? annex.pages[entry.as<Roll>()->last] : annex.redating;
  if (!place || entry.order() > place->order()) place = &entry;
}

void Ledger::replace(const Subject& subject, Matter& matter, const Entry& by) {
  for (std::vector<const Entry*> due{&by}; !due.empty();) {
    const Entry& next = *due.back();
    due.pop_back();
    if (goes_by_stamp(next)) continue;
    matter.after_old = std::max(matter.after_old, next.basis->after_old);
    for (const EntryId name : next.basis->replaces) {
      const Entry* earlier = matter.replaced.insert(name).second ? find(name) : nullptr;
      if (earlier && earlier->subject() == subject) due.push_back(earlier);
    }
  }
}

void Ledger::rank(const Subject& subject, Matter& matter) {
  const Entry* latest = nullptr;
  for (const Order* each : matter.by_stamp) {
    if (each->counts && (!latest || each->entry->order() > latest->order())) latest = each->entry;
  }
  std::erase_if(matter.live, [&](const Entry* order) {
    return (goes_by_stamp(*order) && order != latest) || is_replaced(subject, *order);
  });
  std::ranges::sort(matter.live, std::greater{}, [&](const Entry* order) {
    return std::tuple{strictness_of(*order), date_of(*order), order->name()};
  });
  if (matter.live.size() > 1) {
    contested_.insert(subject);
  } else {
    contested_.erase(subject);
  }
}

// Works that subject out afresh.
void Ledger::settle(const Subject& subject, Change& change) {
  Matter& matter = matters_.at(subject);
  matter = {.all = std::move(matter.all), .by_stamp = std::move(matter.by_stamp)};
  if (const auto annex = annexes_.find(subject.which); annex != annexes_.end()) {
    if (subject.topic == kTopic<Roll>) annex->second.pages.clear();
    if (subject.topic == kTopic<Amendment>) annex->second.amendments.clear();
    if (subject.topic == kTopic<Redating>) annex->second.redating = nullptr;
  }
  for (const Order* order : matter.all) enter(*order);
  rank(subject, matter);
  change.subjects.insert(subject);
  if (const Entry* dated = subject.topic == kTopic<Redating> ? find(subject.which) : nullptr)
    settle(dated->subject(), change);
}

void Ledger::review(const PeerId& chair, Change& change) {
  if (!signers_.contains(chair)) return;
  Signer& signer = signers_.at(chair);
  std::map<EntryId, Chairs::Force> forces;
  std::set<EntryId> taken_back;
  for (const EntryId name : signer.orders) {
    const Order& order = orders_.at(name);
    const Chairs::Force force = chairs_.force_of(*order.entry, order.name);
    if (force != Chairs::Force::full || !order.counts) forces.emplace(name, force);
    if (force == Chairs::Force::lapsed && order.entry->basis)
      taken_back.insert(order.entry->basis->replaces.begin(), order.entry->basis->replaces.end());
  }
  std::set<Subject> changed;
  std::vector<EntryId> needless;
  signer.lapsed = {};
  for (const auto& [name, force] : forces) {
    Order& order = orders_.at(name);
    const bool counts =
        force == Chairs::Force::full || (force == Chairs::Force::revived && !taken_back.contains(name));
    if (std::exchange(order.counts, counts) != counts) changed.insert(order.entry->subject());
    if (force == Chairs::Force::none) needless.push_back(name);
    if (force == Chairs::Force::lapsed)
      signer.lapsed[room_if_lapsed(*order.entry)].insert(rank_if_lapsed(*order.entry));
  }
  for (size_t room = 0; room < kMostLapsed.size(); ++room) {
    for (const auto& [place, name] : signer.lapsed[room] | std::views::drop(kMostLapsed[room]))
      needless.push_back(name);
  }
  for (const Subject& subject : changed) settle(subject, change);
  for (const EntryId name : needless) drop(name, change);
}

void Ledger::drop(EntryId name, Change& change) {
  const Order* order = &orders_.at(name);
  const Entry& entry = *order->entry;
  Matter& matter = matters_.at(entry.subject());
  std::erase(matter.all, order);
  std::erase(matter.by_stamp, order);
  Signer& signer = signers_.at(entry.author);
  signer.orders.erase(name);
  signer.by_page.at(page_of(entry, order->name)).erase(name);
  signer.lapsed[room_if_lapsed(entry)].erase(rank_if_lapsed(entry));
  signer.certificates -= entry.as<Certificate>() != nullptr;
  certificates_ -= entry.as<Certificate>() != nullptr;
  orders_.erase(name);
  settle(entry.subject(), change);
  if (matter.all.empty()) matters_.erase(entry.subject());
  change.dropped.push_back(&entry);
}

bool Ledger::are_crossed(const Subject& subject) const {
  const auto orders = live(subject);
  return std::ranges::any_of(orders,
                             [&](const Entry* each) { return !say_the_same(*orders.front(), *each); });
}

bool Ledger::is_replaced(const Subject& subject, const Entry& order) const {
  const Matter& matter = peek(matters_, subject);
  return matter.replaced.contains(order.name()) || (!order.basis && order.stamp < matter.after_old);
}

std::vector<const Entry*> Ledger::counting(const Subject& subject) const {
  std::vector<const Entry*> orders;
  for (const Order* order : peek(matters_, subject).all) {
    if (order->counts) orders.push_back(order->entry);
  }
  return orders;
}

std::vector<const Entry*> Ledger::all_on(const Subject& subject) const {
  std::vector<const Entry*> orders;
  std::ranges::transform(peek(matters_, subject).all, std::back_inserter(orders), &Order::entry);
  return orders;
}

std::vector<const Entry*> Ledger::chain_on(const Subject& subject) const {
  std::vector<const Entry*> chain;
  std::set<EntryId> named;
  for (std::vector<const Entry*> due{live(subject).begin(), live(subject).end()}; !due.empty();) {
    const Entry* order = due.front();
    due.erase(due.begin());
    if (!order->basis) continue;
    const size_t before = named.size();
    // The oldest that it names leads furthest back.
    for (const EntryId name : order->basis->replaces | std::views::reverse) {
      if (const Entry* earlier = named.insert(name).second ? find(name) : nullptr;
          earlier && earlier->subject() == subject)
        due.push_back(earlier);
    }
    if (named.size() > before) chain.push_back(order);
  }
  return chain;
}

std::vector<const Entry*> Ledger::standing_orders_of(const PeerId& chair) const {
  std::vector<const Entry*> orders;
  for (const EntryId name : peek(signers_, chair).orders) {
    if (orders_.at(name).counts) orders.push_back(find(name));
  }
  return orders;
}

std::vector<const Entry*> Ledger::void_orders_of(const PeerId& chair) const {
  std::vector<const Entry*> orders;
  for (const auto& [place, name] : peek(signers_, chair).lapsed | std::views::join)
    orders.push_back(find(name));
  return orders;
}

std::vector<const Entry*> Ledger::void_orders() const {
  std::vector<const Entry*> orders;
  for (const PeerId& chair : chairs_.all())
    std::ranges::copy(void_orders_of(chair), std::back_inserter(orders));
  return orders;
}

const Entry* Ledger::latest_old(const Subject& subject, const Fingerprint& name, Stamp end) const {
  const Entry* latest = nullptr;
  for (const Order* order : peek(matters_, subject).by_stamp) {
    const Entry& entry = *order->entry;
    const RollPage* roll = roll_of(entry.body);
    if (order->counts && entry.stamp < end && (!roll || RollPage::page_of(name, roll->pages) == roll->page) &&
        (!latest || entry.order() > latest->order()))
      latest = &entry;
  }
  return latest;
}

Basis Ledger::basis_for(const Subject& subject) const {
  const Matter& matter = peek(matters_, subject);
  Basis basis{.after_old = matter.after_old};
  std::vector<const Order*> named;
  for (const Order* order : matter.all) {
    if (order->entry->basis) named.push_back(order);
    if (!order->entry->basis) basis.after_old = std::max(basis.after_old, order->entry->stamp + 1);
  }
  const auto is_open = [&](const Order* order) { return !matter.replaced.contains(order->entry->name()); };
  std::ranges::sort(named, std::greater{}, [&](const Order* order) {
    return std::tuple{is_open(order) && order->counts, is_open(order), order->entry->order()};
  });
  const auto open = static_cast<size_t>(std::ranges::count_if(named, is_open));
  for (const Order* order : named | std::views::take(std::clamp(open, kRecentNamed, Basis::kMostReplaced)))
    basis.replaces.push_back(order->entry->name());
  return basis;
}

const Entry* Ledger::page_for(const Entry& closing, const Fingerprint& name) const {
  const auto& pages = annex_of(closing).pages;
  const auto page = pages.lower_bound(name);
  return page != pages.end() && page->second->as<Roll>()->first <= name ? page->second : nullptr;
}

std::vector<const Entry*> Ledger::pages_of(const Entry& closing) const {
  const auto pages = annex_of(closing).pages | std::views::values;
  return {pages.begin(), pages.end()};
}

Date Ledger::date_of(const Entry& order) const {
  const Entry* redating = redating_of(order);
  return redating ? redating->as<Redating>()->date : order.stamp;
}

}  // namespace tidemesh::meeting
