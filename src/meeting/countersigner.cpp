#include "meeting/countersigner.h"

namespace tidemesh::meeting {

// They hear of a dismissal as this node does, and their signatures then have to come back, perhaps by a
// retry.
constexpr Duration kWitnessesSignWithin = 2s;

bool Countersigner::review(Instant now, Date today, bool can_witness) {
  const Ledger& orders = log_.orders();
  for (const EntryId name : can_witness ? std::exchange(new_, {}) : std::set<EntryId>{}) {
    const Entry* removal = orders.find(name);
    if (removal && orders.counts(*removal) && log_.is_chair(removal->author)) obeyed_.insert(name);
  }
  const bool has_expired =
      std::erase_if(awaited_, [&](const auto& each) { return now >= each.second.until; }) > 0;
  if (std::exchange(orders_seen_, log_.hash(Section::orders)) == orders_seen_) return has_expired;

  std::vector<Entry> lapsed;
  for (const PeerId& chair : orders.chairs().all()) {
    for (const Entry* order : orders.void_orders_of(chair)) {
      if (obeyed_.contains(order->name()) && !order->witness && !orders.is_replaced(order->subject(), *order))
        lapsed.push_back(*order);
    }
  }
  for (Entry& removal : lapsed) keep(now, today, std::move(removal));
  return has_expired || !lapsed.empty();
}

void Countersigner::keep(Instant now, Date today, Entry removal) {
  const Chairs& chairs = log_.orders().chairs();
  const PeerId& self = mesh_.self().id;
  const PeerId who = removal.subject().who;
  if (chairs.is_witness(removal, self)) {
    removal.countersign(mesh_.identity(), log_.key());
    return publish_(now, std::move(removal));
  }
  // The page that names this node may be on its way.
  if (!chairs.is_half_dismissed(removal.author) && removal.author != self && !log_.is_removed(who)) {
    Draft own{removal.body, removal.basis.value_or(Basis{.after_old = removal.stamp + 1})};
    if (chair_.give(now, today, std::move(own))) obeyed_.erase(removal.name());
  }
  if (who != self && lapsed_.insert(removal.name()).second)
    awaited_.insert_or_assign(who, Awaited{removal.name(), now + kWitnessesSignWithin});
}

bool Countersigner::awaits_witness(const PeerId& id) const {
  const auto found = awaited_.find(id);
  const Entry* removal = found == awaited_.end() ? nullptr : log_.orders().find(found->second.removal);
  return removal && !log_.is_chair(id) && !log_.orders().is_replaced(removal->subject(), *removal);
}

}  // namespace tidemesh::meeting
