#include "meeting/retention.h"

namespace tidemesh::meeting {

Retention::Share Retention::share_of(const Spared& own) {
  return {own.entries.size(), own.credit, own.entries.begin()->first, own.entries.begin()->second};
}

bool Retention::would_keep(const Entry& entry, const Spares& spares) const {
  if (!is_full() || entry.order() > latest_.begin()->first) return true;
  const Credit credit = spares(entry);
  if (credit == 0) return false;
  if (spared_count_ < capacity_) return true;
  const auto own = spared_.find(entry.author);
  if (own == spared_.end()) return *shares_.begin() < Share{1, credit, entry.order(), &entry};
  const ByAge& entries = own->second.entries;
  return entry.order() > entries.begin()->first ||
         *shares_.begin() < Share{entries.size() + 1, own->second.credit, entry.order(), &entry};
}

const Entry* Retention::add(const Entry& entry, const Spares& spares) {
  latest_.emplace(entry.order(), &entry);
  if (latest_.size() <= capacity_) return nullptr;
  const Entry* oldest = latest_.extract(latest_.begin()).mapped();
  const Credit credit = spares(*oldest);
  if (credit == 0) return oldest;
  spare(*oldest, credit);
  if (spared_count_ <= capacity_) return nullptr;
  const Entry* going = shares_.begin()->first_to_go;
  remove(*going);
  return going;
}

void Retention::spare(const Entry& entry, Credit credit) {
  Spared& own = spared_[entry.author];
  if (!own.entries.empty()) shares_.erase(share_of(own));
  own.credit = std::max(own.credit, credit);
  own.entries.emplace(entry.order(), &entry);
  shares_.insert(share_of(own));
  ++spared_count_;
}

void Retention::remove(const Entry& entry) {
  if (latest_.erase(entry.order()) > 0) return;
  const auto found = spared_.find(entry.author);
  if (found == spared_.end()) return;
  Spared& own = found->second;
  shares_.erase(share_of(own));
  spared_count_ -= own.entries.erase(entry.order());
  if (own.entries.empty()) {
    spared_.erase(found);
  } else {
    shares_.insert(share_of(own));
  }
}

std::vector<const Entry*> Retention::review(const Spares& spares) {
  std::vector<const Entry*> going;
  for (auto& [author, own] : spared_) {
    // The answer depends on the author, and on nothing of the entry but whether it is a ticket.
    std::array<std::optional<Credit>, 2> answers;
    for (const auto& [age, entry] : own.entries) {
      std::optional<Credit>& credit = answers[entry->as<Ticket>() != nullptr];
      if (!credit) credit = spares(*entry);
      if (*credit == 0) going.push_back(entry);
    }
    const Credit credit = std::max(answers[0].value_or(0), answers[1].value_or(0));
    if (credit == 0 || credit == own.credit) continue;
    shares_.erase(share_of(own));
    own.credit = credit;
    shares_.insert(share_of(own));
  }
  return going;
}

}  // namespace tidemesh::meeting
