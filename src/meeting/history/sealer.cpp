#include "meeting/history/sealer.h"

#include <utility>

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

std::optional<RunTag> opened_by(const Entry& entry) {
  if (const auto* opened = entry.as<Opened>()) return opened->run;
  const auto* visit = entry.as<Attended>();
  return visit != nullptr && visit->will_seal.value_or(false) ? std::optional{visit->run} : std::nullopt;
}

bool is_observation(const Entry& entry) {
  const auto* visit = entry.as<Attended>();
  const auto* batch = entry.as<GuestVisits>();
  return entry.as<LastHeard>() != nullptr || entry.as<Unadmitted>() != nullptr ||
         (visit != nullptr && visit->end == End::unheard) || (batch != nullptr && batch->came.empty());
}

void add_pages(std::vector<Seal>& seals, RunTag run, std::span<const EntryId> ids,
               std::optional<uint64_t> stint = {}) {
  const uint64_t pages = std::max<uint64_t>(divide_up(ids.size(), Seal::kMostIds), 1);
  for (uint64_t page = 0; page < pages; ++page) {
    const auto some = ids.first(std::min(ids.size(), Seal::kMostIds));
    seals.push_back({run, page, pages, {some.begin(), some.end()}, stint});
    ids = ids.subspan(some.size());
  }
}

}  // namespace

void Sealer::restore(const Entry& entry) {
  if (entry.author != self_) {
    if (earlier_guests_.contains(entry.author)) taken_earlier_.push_back(entry.id);
    return;
  }
  if (const std::optional<RunTag> run = opened_by(entry)) open_on_disk_.insert(*run);
  if (const auto* batch = entry.as<GuestVisits>()) {
    for (const GuestVisits::Came& each : batch->came) earlier_guests_.insert(each.pass.who);
  }
  if (entry.as<Seal>() == nullptr) return taken_earlier_.push_back(entry.id);
  std::erase_if(open_on_disk_, [&](RunTag run) { return runs_.has_ended({run, self_}); });
  if (!open_on_disk_.empty()) return;
  earlier_guests_.clear();
  taken_earlier_.clear();
}

void Sealer::restore(std::span<const RanHere> notes, uint64_t damaged_bytes, bool is_short) {
  damaged_bytes_ = damaged_bytes;
  may_seal_crashed_ = !is_short;
  for (const RanHere& note : notes) {
    if (note.run != run_ && note.damaged_bytes == damaged_bytes && !note.was_elsewhere(home_) &&
        !runs_.has_ended({note.run, self_}))
      crashed_.insert(note.run);
  }
}

void Sealer::note_taken(const Entry& entry) {
  has_opened_ |= entry.author == self_ && opened_by(entry) == run_;
  if (entry.as<Seal>() == nullptr) (is_observation(entry) ? observed_ : taken_).push_back(entry.id);
}

std::vector<Seal> Sealer::seal_earlier_runs() {
  std::vector<Seal> seals;
  if (!std::exchange(may_seal_crashed_, false)) return seals;
  for (const RunTag run : crashed_) add_pages(seals, run, taken_earlier_);
  taken_earlier_ = {};
  return seals;
}

std::vector<Seal> Sealer::seal_own_run() {
  std::vector<Seal> seals;
  if (!has_opened_ || std::exchange(is_sealed_, true)) return seals;
  if (!is_resting_) std::ranges::copy(observed_, std::back_inserter(taken_));
  add_pages(seals, run_, taken_);
  return seals;
}

std::vector<Seal> Sealer::seal_stint() {
  std::vector<Seal> seals;
  if (has_opened_ && !is_sealed_ && !std::exchange(is_resting_, true)) add_pages(seals, run_, taken_, stint_);
  return seals;
}

std::optional<uint64_t> Sealer::begin_stint() {
  return std::exchange(is_resting_, false) ? std::optional{++stint_} : std::nullopt;
}

// Their seals go to another file, so those that crashed are noted until a start finds the seals there.
std::vector<RanHere> Sealer::take_unsaved(bool everything) {
  std::vector<RanHere> notes;
  for (const RunTag run : everything ? crashed_ : std::set<RunTag>{})
    notes.push_back({run, damaged_bytes_, home_});
  if (has_opened_ && (!std::exchange(is_noted_, true) || everything))
    notes.push_back({run_, damaged_bytes_, home_});
  return notes;
}

}  // namespace tidemesh::meeting
