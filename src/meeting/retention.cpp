#include "meeting/retention.h"

namespace tidemesh::meeting {

Retention::Share Retention::share_of(const ByAge& entries) {
  return {entries.size(), entries.begin()->first, entries.begin()->second};
}

bool Retention::would_keep(const Entry& entry, const Spares& spares) const {
  if (latest_.size() < capacity_ || entry.order() > latest_.begin()->first) return true;
  if (!spares(entry)) return false;
  if (spared_count_ < capacity_) return true;
  const auto own = spared_.find(entry.author);
  if (own != spared_.end() && entry.order() > own->second.begin()->first) return true;
  return *shares_.begin() < Share{own == spared_.end() ? 1 : own->second.size() + 1, entry.order(), &entry};
}

const Entry* Retention::add(const Entry& entry, const Spares& spares) {
  latest_.emplace(entry.order(), &entry);
  if (latest_.size() <= capacity_) return nullptr;
  const Entry* oldest = latest_.extract(latest_.begin()).mapped();
  if (!spares(*oldest)) return oldest;
  spare(*oldest);
  if (spared_count_ <= capacity_) return nullptr;
  const Entry* going = shares_.begin()->first_to_go;
  remove(*going);
  return going;
}

void Retention::spare(const Entry& entry) {
  ByAge& own = spared_[entry.author];
  if (!own.empty()) shares_.erase(share_of(own));
  own.emplace(entry.order(), &entry);
  shares_.insert(share_of(own));
  ++spared_count_;
}

void Retention::remove(const Entry& entry) {
  if (latest_.erase(entry.order()) > 0) return;
  const auto found = spared_.find(entry.author);
  if (found == spared_.end()) return;
  ByAge& own = found->second;
  shares_.erase(share_of(own));
  spared_count_ -= own.erase(entry.order());
  if (own.empty()) {
    spared_.erase(found);
  } else {
    shares_.insert(share_of(own));
  }
}

std::vector<const Entry*> Retention::no_longer_spared(const Spares& spares) const {
  std::vector<const Entry*> going;
  for (const auto& [author, entries] : spared_) {
    // The answer depends on the author, and on nothing of the entry but whether it is a ticket.
    std::array<std::optional<bool>, 2> answers;
    for (const auto& [age, entry] : entries) {
      std::optional<bool>& spared = answers[entry->as<Ticket>() != nullptr];
      if (!spared) spared = spares(*entry);
      if (!*spared) going.push_back(entry);
    }
  }
  return going;
}

}  // namespace tidemesh::meeting
