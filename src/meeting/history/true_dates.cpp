#include "meeting/history/true_dates.h"

namespace tidemesh::meeting {

void TrueDates::add(const Entry& entry) {
  const auto* word = entry.as<Redated>();
  if (word == nullptr) return;
  for (const auto& [id, date] : word->rows) {
    std::pair<uint64_t, Date>& known = corrected_[{id, entry.author}];
    known = std::max(known, {word->revision, date});
  }
}

When TrueDates::of(EntryId id, const PeerId& author, Stamp stamp) const {
  const auto found = corrected_.find({id, author});
  return {stamp, found == corrected_.end() ? stamp : found->second.second};
}

std::vector<EntryId> TrueDates::moved_past(Date date) const {
  std::vector<EntryId> ids;
  for (const auto& [key, latest] : corrected_) {
    if (latest.second >= date) ids.push_back(key.first);
  }
  return ids;
}

void OwnDates::note(Instant now, const Entry& entry) {
  written_.push_back({now, {entry.id, entry.stamp}});
  while (written_.front().first + Correction::kReachesBack < now) written_.pop_front();
}

std::vector<Redated> OwnDates::correct(const Correction& correction) {
  std::vector<Redated> words;
  ++revision_;
  for (auto& [at, row] : written_) {
    if (!correction.mend(row.date, at)) continue;
    if (words.empty() || words.back().rows.size() == Redated::kMostRows) words.push_back({revision_});
    words.back().rows.push_back(row);
  }
  return words;
}

}  // namespace tidemesh::meeting
