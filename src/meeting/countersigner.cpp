#include "meeting/countersigner.h"

#include "meeting/saved.h"

namespace tidemesh::meeting {

// They hear of a dismissal as this node does, and their signatures then have to come back, perhaps by a
// retry.
constexpr Duration kWitnessesSignWithin = 2s;

void Countersigner::load(ByteView saved) {
  bool any_is_void = false;
  for (const auto& [id, order] : log_.by_id(Section::orders)) {
    if (!order->as<Removal>()) continue;
    const bool counts = log_.orders().counts(*order);
    if (counts) obeyed_.insert(order->name());
    any_is_void |= !counts;
  }
  if (!any_is_void) return;
  for_each_record(saved, log_.key(), [&](const Record& record, size_t, size_t) {
    const Entry* entry = std::get_if<Entry>(&record);
    if (entry && entry->witness && entry->witness->by == mesh_.self().id) obeyed_.insert(entry->name());
  });
}

void Countersigner::note(EntryId removal) {
  new_.insert(removal);
  const Entry* held = log_.orders().find(removal);
  if (held && log_.orders().counts(*held)) counted_.insert(removal);
}

std::span<const Entry> Countersigner::take_unsaved(bool everything) {
  const size_t taken = std::exchange(taken_, held_back_.size());
  return std::span{held_back_}.subspan(everything ? 0 : taken);
}

bool Countersigner::review(Instant now, Date today, bool can_witness) {
  const Ledger& orders = log_.orders();
  for (const EntryId name : can_witness ? std::exchange(new_, {}) : std::set<EntryId>{}) {
    const Entry* removal = orders.find(name);
    if (removal && orders.counts(*removal) && log_.is_chair(removal->author)) obeyed_.insert(name);
  }
  // No witness can sign until the page that names it has come.
  for (Awaited& each : awaited_ | std::views::values) {
    const Entry* removal = orders.find(each.removal);
    if (removal && orders.chairs().is_half_dismissed(removal->author))
      each.until = now + kWitnessesSignWithin;
  }
  const bool has_expired =
      std::erase_if(awaited_, [&](const auto& each) { return now >= each.second.until; }) > 0;
  if (std::exchange(orders_seen_, log_.hash(Section::orders)) == orders_seen_) return has_expired;

  std::vector<Entry> lapsed;
  for (const Entry* order : orders.void_orders()) {
    if ((obeyed_.contains(order->name()) || counted_.contains(order->name())) && !order->witness)
      lapsed.push_back(*order);
  }
  for (const Entry& removal : lapsed)
    obeyed_.contains(removal.name()) ? keep(now, today, removal) : await_witness(now, removal);
  return has_expired || !lapsed.empty();
}

// One that has been replaced is countersigned too: what replaced it may yet become void, and after a restart
// nothing else shows that this node had obeyed it.
void Countersigner::keep(Instant now, Date today, Entry removal) {
  const Chairs& chairs = log_.orders().chairs();
  const PeerId& self = mesh_.self().id;
  const PeerId who = removal.subject().who;
  if (chairs.is_witness(removal, self)) {
    removal.countersign(mesh_.identity(), log_.key());
    return publish_(now, std::move(removal));
  }
  const bool is_replaced = log_.orders().is_replaced(removal.subject(), removal);
  // The page that names this node may be on its way.
  if (chairs.is_half_dismissed(removal.author)) {
    if (std::ranges::find(held_back_, removal.name(), &Entry::name) == held_back_.end())
      held_back_.emplace_back(removal).countersign(mesh_.identity(), log_.key());
  } else if (removal.author != self && !is_replaced && !log_.is_removed(who)) {
    Draft own{removal.body, removal.basis.value_or(Basis{.after_old = removal.stamp + 1})};
    if (chair_.give(now, today, std::move(own))) obeyed_.erase(removal.name());
  }
  await_witness(now, removal);
}

void Countersigner::await_witness(Instant now, const Entry& removal) {
  const PeerId who = removal.subject().who;
  if (who != mesh_.self().id && !log_.orders().is_replaced(removal.subject(), removal) &&
      lapsed_.insert(removal.name()).second)
    awaited_.insert_or_assign(who, Awaited{removal.name(), now + kWitnessesSignWithin});
}

bool Countersigner::awaits_witness(const PeerId& id) const {
  const Entry* removal = awaited_.contains(id) ? log_.orders().find(awaited_.at(id).removal) : nullptr;
  return removal && !log_.is_chair(id) && !log_.orders().is_replaced(removal->subject(), *removal);
}

}  // namespace tidemesh::meeting
