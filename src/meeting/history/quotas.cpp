#include "meeting/history/quotas.h"

namespace tidemesh::meeting {

void Quotas::add(const Entry& entry, size_t bytes) {
  const size_t place = history_place(entry.section());
  total_[place] += bytes;
  authors_[entry.author][place] += bytes;
  if (accounts_) (*accounts_)[account_of_(entry.author)][place] += bytes;
}

bool Quotas::has_room(const PeerId& author, Section section, uint64_t quota) const {
  const size_t place = history_place(section);
  if (total_[place] < quota) return true;
  if (!accounts_) {
    accounts_.emplace();
    for (const auto& [id, own] : authors_) {
      Used& shared = (*accounts_)[account_of_(id)];
      std::ranges::transform(shared, own, shared.begin(), std::plus{});
    }
  }
  const auto found = accounts_->find(account_of_(author));
  return found == accounts_->end() || found->second[place] < quota;
}

}  // namespace tidemesh::meeting
