#include "meeting/history/walk.h"

#include <algorithm>

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

// Over a round trip and the wait in a thin line's queue.
constexpr Duration kAskAgainAfter = 700ms;
constexpr size_t kMostQuestions = 3;
// Enough to keep the fastest pace busy for a round trip of 200 ms.
constexpr size_t kMostWanted = 128;
// An honest member's parts nest six deep at most.
constexpr size_t kMostParts = 16 * PartHolds::kSlices;

uint64_t hash_of(std::span<const Archive::Item> items, uint64_t arrivals = UINT64_MAX) {
  uint64_t hash = 0;
  for (const Archive::Item& item : items) hash += item.arrival < arrivals ? item.position.second : 0;
  return hash;
}

uint64_t own_hash(const Archive& archive, const Part& part) {
  return part == Part{part.section} ? archive.hash(part.section)
                                    : hash_of(archive.between(part.section, part.first, part.end));
}

}  // namespace

PartHolds answer(const Archive& archive, const AskPart& ask) {
  PartHolds holds{ask.walk, ask.snapshot == 0 ? archive.arrivals() + 1 : ask.snapshot, ask.part};
  const uint64_t arrivals = holds.snapshot - 1;
  if (own_hash(archive, ask.part) == ask.hash) return holds;
  const std::span<const Archive::Item> items = archive.between(ask.part.section, ask.part.first, ask.part.end);
  if (items.size() <= kMostIdsOfAPart) {
    for (const Archive::Item& item : items) {
      if (item.arrival < arrivals) holds.ids.push_back(item.position.second);
    }
    return holds;
  }
  // Half a listing at least, so that the last level wastes few letters.
  const size_t size = std::max(divide_up(items.size(), PartHolds::kSlices), kMostIdsOfAPart / 2);
  for (size_t first = 0; first < items.size(); first += size) {
    holds.slices.push_back({first == 0 ? ask.part.first : items[first].position,
                            hash_of(items.subspan(first, std::min(size, items.size() - first)), arrivals)});
  }
  return holds;
}

Walk::Walk(const Archive& archive, Section section, uint64_t number, Instant now)
    : archive_(archive), number_(number), parts_{Part{section}}, began_at_(now), progress_at_(now) {}

std::optional<AskPart> Walk::poll_question(Instant now) {
  auto due = std::ranges::find_if(asked_, [&](const auto& each) { return now >= each.second; });
  if (due == asked_.end()) {
    if (parts_.empty() || asked_.size() >= kMostQuestions || lacking_.size() >= kMostWanted) return std::nullopt;
    due = asked_.try_emplace(parts_.extract(std::prev(parts_.end())).value()).first;
  }
  due->second = now + kAskAgainAfter;
  return AskPart{number_, snapshot_, due->first, own_hash(archive_, due->first)};
}

void Walk::handle(Instant now, const PartHolds& holds) {
  if (holds.walk != number_ || holds.snapshot == 0 || asked_.erase(holds.part) == 0) return;
  if (!has_answered()) {
    snapshot_ = holds.snapshot;
    is_of_complete_member_ = holds.is_complete;
    progress_at_ = now;
  }
  for (const EntryId id : holds.ids) {
    if (!archive_.contains(id)) lacking_.emplace(id, false);
  }
  for (size_t place = 0; place < holds.slices.size() && parts_.size() < kMostParts; ++place) {
    const Part slice{holds.part.section, holds.slices[place].first,
                     place + 1 < holds.slices.size() ? holds.slices[place + 1].first : holds.part.end};
    const bool is_inside = holds.part.first <= slice.first && slice.first < slice.end &&
                           slice.end <= holds.part.end && slice != holds.part;
    const uint64_t hash = holds.slices[place].hash;
    if (is_inside && hash != 0 && hash != own_hash(archive_, slice)) parts_.insert(slice);
  }
}

std::vector<EntryId> Walk::poll_wanted(Instant now, const std::function<bool(EntryId)>& is_free) {
  const bool has_stalled = now >= std::max(wanted_at_, progress_at_) + kAskAgainAfter;
  std::vector<EntryId> ids;
  for (auto& [id, is_asked] : lacking_) {
    if (ids.size() == kMostIdsOfAPart) break;
    if (is_asked ? !has_stalled : !is_free(id) && !has_stalled) continue;
    is_asked = true;
    ids.push_back(id);
  }
  if (!ids.empty()) wanted_at_ = now;
  return ids;
}

bool Walk::note_come(Instant now, EntryId id, bool is_taken) {
  if (lacking_.erase(id) == 0) return false;
  refused_ += !is_taken;
  if (is_taken) progress_at_ = now;
  return true;
}

}  // namespace tidemesh::meeting
