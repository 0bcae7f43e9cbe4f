#include "meeting/history/quotas.h"

namespace tidemesh::meeting {

void Quotas::add(const Entry& entry, size_t bytes) {
  const size_t place = entry.section() == Section::visits;
  total_[place] += bytes;
  authors_[entry.author][place] += bytes;
  if (accounts_) (*accounts_)[account_of_(entry.author)][place] += bytes;
}

bool Quotas::is_below(const PeerId& author, Section section, uint64_t limit) const {
  const size_t place = section == Section::visits;
  if (total_[place] < limit) return true;
  if (!accounts_) {
    accounts_.emplace();
    for (const auto& [id, own] : authors_) {
      Used& shared = (*accounts_)[account_of_(id)];
      shared = {shared[0] + own[0], shared[1] + own[1]};
    }
  }
  const auto found = accounts_->find(account_of_(author));
  return found == accounts_->end() || found->second[place] < limit;
}

}  // namespace tidemesh::meeting
