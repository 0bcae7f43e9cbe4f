#include "meeting/log.h"

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

// Each keeps so many of the latest, and spares as many again. A call of 5,000 writes up to 5,000 batches of
// badges and as many goodbyes, and some 200 pages of registers if all its people are new.
enum Bound : uint8_t { of_signals, of_badges, of_goodbyes, of_registers };
constexpr std::array<size_t, 4> kCapacity{16'384, 6144, 6144, 8192};

Bound bound_of(const Entry& entry) {
  if (entry.section() == Section::signals) return of_signals;
  if (entry.is<Register, Sighting, Acquaintance>()) return of_registers;
  return entry.as<Goodbye>() ? of_goodbyes : of_badges;
}

}  // namespace

Log::Log(const Seed& meeting_secret, IsThere is_there)
    : secret_(meeting_secret),
      key_(derive_key(meeting_secret, "tidemesh 1 entry")),
      orders_(key_),
      badges_(key_),
      is_there_(std::move(is_there)),
      retentions_(kCapacity.begin(), kCapacity.end()) {}

Log::Verdict Log::weigh(const Entry& entry) const {
  const Section section = entry.section();
  if (!contains(kLogSections, section) || entry.is<Tally, Dating, PrivateWord, WordReceipt>())
    return Verdict::refused;
  if (by_id(section).contains(entry.id)) return Verdict::stale;
  if (section == Section::orders)
    return weigh_order(has_false_witness(entry) ? entry.without_witness() : entry);
  const Entry* earlier = find(entry.subject());
  if (const Entry* going = earlier ? earlier : first_to_go(entry); going && going->order() > entry.order())
    return Verdict::stale;
  return retentions_[bound_of(entry)].would_keep(entry, spares()) ? Verdict::wanted : Verdict::stale;
}

// All witnessed copies have one id, so a made-up witness must not take the place of a true one.
bool Log::has_false_witness(const Entry& order) const {
  return order.witness && !orders_.chairs().is_witness(order, order.witness->by);
}

Log::Verdict Log::weigh_order(const Entry& order) const {
  const auto* founding = order.as<Founding>();
  if (founding ? !is_behind(secret_, order.author, *founding) : !orders_.has_grounds(order))
    return Verdict::refused;
  if (orders_.is_spent(order)) return Verdict::stale;
  return orders_.has_room_for(order) ? Verdict::wanted : Verdict::refused;
}

void Log::add(Entry entry) {
  if (entry.section() == Section::orders)
    return add_order(has_false_witness(entry) ? entry.without_witness() : std::move(entry));
  const Entry* earlier = find(entry.subject());
  if (const Entry* going = earlier ? earlier : first_to_go(entry)) erase(*going);
  const Entry& held = insert(std::move(entry));
  current_.emplace(held.subject(), &held);
  if (held.section() == Section::badges) badges_.add(held, orders_);
  // Outsiders can show tickets, and nothing answers one.
  if (held.section() == Section::signals && !held.as<Ticket>()) follow_clock(held.stamp + 1);
  if (const Entry* going = retentions_[bound_of(held)].add(held, spares())) erase(*going);
}

void Log::add_order(Entry order) {
  if (by_id(Section::orders).contains(order.id)) return;
  const Entry& held = insert(std::move(order));
  urgent_orders_ += !held.as<Certificate>() && !held.as<Roll>();
  // A guest stamps its hand as its host says, and it must come after the last lowering.
  if (held.as<LowerHand>()) follow_clock(held.stamp + 1);
  const std::optional<PeerId> about = Chairs::is_about(held);
  Ledger::Change change = orders_.add(held);
  if (about) change.subjects.insert({kTopic<Certificate>, *about});
  for (const Subject& subject : change.subjects) {
    const auto live = orders_.live(subject);
    current_.erase(subject);
    if (!live.empty()) current_.emplace(subject, live.front());
    if (subject.topic != kTopic<Certificate>) continue;
    badges_.review(subject.who, orders_);
    removed_.erase(subject.who);
    hidden_.erase(subject.who);
    if (!is_removed(subject.who)) continue;
    removed_.insert(subject.who);
    const auto hides = [](const Entry* each) { return each->basis && each->basis->hides; };
    if (std::ranges::any_of(live, hides)) hidden_.insert(subject.who);
  }
  for (const Entry* dropped : change.dropped) erase(*dropped);
}

const Entry* Log::first_to_go(const Entry& newcomer) const {
  const size_t topic = newcomer.body.index();
  const auto own = between({topic, newcomer.author}, {topic, newcomer.author, UINT64_MAX});
  if (static_cast<size_t>(std::ranges::distance(own)) < kMostOfOneAuthor) return nullptr;
  return &*std::ranges::min_element(own, {}, &Entry::order);
}

bool Log::is_late(const Entry& entry) const {
  const auto* batch = entry.as<Badges>();
  if (!batch) return entry.as<Withdrawal>() != nullptr;
  const auto is_unnamed = [&](const Entry* order) {
    return order->as<Closing>() && !contains(batch->under, order->name());
  };
  return std::ranges::any_of(orders_.live(kDoor), is_unnamed) ||
         std::ranges::any_of(orders_.live(kLink), is_unnamed);
}

void Log::note_news(const Entry& entry) {
  if (entry.as<Ticket>() || entry.as<Goodbye>()) news_.about.insert(entry.author);
  if (entry.as<RoomChoice>() || entry.as<LanguageChoice>()) news_.choosers.insert(entry.author);
  news_.of_late_badges |= is_late(entry);
  news_.of_hostings |= entry.as<Hosting>() != nullptr;
}

const Entry& Log::insert(Entry entry) {
  note_news(entry);
  Shelf& onto = shelves_[static_cast<size_t>(entry.section())];
  const EntryId id = entry.id;
  const Held& held = onto.held.emplace(id, Held{std::move(entry), ++version_}).first->second;
  onto.by_id.emplace(id, &held);
  onto.hash += id;
  if (const auto* signal = held.as<Signal>(); signal && signal->on)
    raised_[static_cast<size_t>(signal->kind)].emplace(id, &held);
  unsaved_.emplace(held.version, &held);
  return held;
}

void Log::erase(const Entry& entry) {
  note_news(entry);
  const EntryId id = entry.id;
  Shelf& from = shelves_[static_cast<size_t>(entry.section())];
  if (entry.section() == Section::badges) badges_.remove(entry);
  if (entry.section() != Section::orders) {
    retentions_[bound_of(entry)].remove(entry);
    current_.erase(entry.subject());
  }
  if (const auto* signal = entry.as<Signal>()) raised_[static_cast<size_t>(signal->kind)].erase(id);
  from.by_id.erase(id);
  from.hash -= id;
  unsaved_.erase(from.held.at(id).version);
  from.held.erase(id);
}

void Log::tidy() {
  for (Retention& retention : retentions_) {
    for (const Entry* entry : retention.review(spares())) {
      erase(*entry);
      ++version_;
    }
  }
  badges_.tidy(orders_);
}

Retention::Spares Log::spares() const {
  return [this](const Entry& entry) {
    const Credit credit = credit_of(entry.author);
    return credit < kCreditOfListed && is_there_(entry) ? kCreditOfListed : credit;
  };
}

std::optional<PeerId> Log::organiser() const {
  const Entry* founding = orders_.chairs().founding();
  return founding ? std::optional{founding->author} : std::nullopt;
}

bool Log::is_hidden(const PeerId& id) const {
  if (hidden_.empty() || hidden_.contains(id)) return !hidden_.empty();
  if (std::exchange(hidden_at_, hash(Section::orders) + hash(Section::badges)) != hidden_at_)
    hidden_with_them_ =
        badges_.hidden_with([&](const PeerId& each) { return hidden_.contains(each); }, orders_);
  return hidden_with_them_.contains(veil_of(key_, id)) && !has_been_seen(id);
}

Credit Log::credit_of(const PeerId& id) const {
  if (is_removed(id)) return kCreditOfRemoved;
  if (orders_.chairs().has_chaired(id) || find<Certificate>(id)) return kFullCredit;
  return badges_.credit_of(veil_of(key_, id));
}

std::optional<PeerId> Log::sponsor_of(const PeerId& id) const {
  if (is_regular(id)) return std::nullopt;
  std::optional<PeerId> sponsor;
  for (const BadgeBook::Badge& badge : badges_.badges_of(veil_of(key_, id))) {
    if (!badge.issuer->is_rooted) continue;
    if (sponsor && *sponsor != badge.issuer->id) return std::nullopt;
    sponsor = badge.issuer->id;
  }
  return sponsor;
}

// A stamp beyond the limit is taken, and only stands last in the line. To follow it would use the numbers up.
// The limit lies beyond every date, and rises, so that there is room above a cheat who meets it.
void Log::set_dates(Date own, Date common) {
  follows_up_to_ = kLatestDate + std::max(own, common);
  // Ahead of the date it runs on, or the two sides of a cut could not be put in one order. At half the pace
  // the date catches up. It rests a turn when it has followed, or members would drive each other on.
  const Date before = std::exchange(own_date_, own);
  if (!std::exchange(has_followed_, false) && followed_ > own && own > before && before != 0)
    followed_ += (own - before) / 2;
}

void Log::follow_clock(Stamp theirs) {
  if (theirs > follows_up_to_ + 1 || theirs <= followed_) return;
  followed_ = theirs;
  has_followed_ = true;
}

Stamp Log::next_stamp(Date today) const { return std::max(today, followed_); }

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
  const Held* held = find_in(shelf(section).held, id);
  return held != nullptr && held->version <= through;
}

}  // namespace tidemesh::meeting
