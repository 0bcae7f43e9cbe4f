#include "meeting/history/walk.h"

#include <algorithm>
#include <utility>

#include "base/algorithms.h"

namespace tidemesh::meeting {
namespace {

// Over a round trip at first. A thin line can take many seconds, and each question again would take more.
constexpr Duration kFirstGap = 500ms;
constexpr Duration kLongestGap = 8s;
constexpr size_t kMostIdsAtFirst = 8;
constexpr size_t kMostQuestions = 4;
// Enough to keep the fastest pace busy for a round trip of 200 ms.
constexpr size_t kMostWanted = 128;
constexpr size_t kLeastWanted = 8;
// An honest member's parts nest no deeper.
constexpr size_t kMostLevels = 8;
constexpr size_t kMostParts = kMostQuestions * kMostLevels * PartHolds::kSlices;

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
  const std::span<const Archive::Item> items =
      archive.between(ask.part.section, ask.part.first, ask.part.end);
  if (ask.snapshot == 0 && items.size() > kMostIdsAtFirst) {
    holds.slices.push_back({ask.part.first, own_hash(archive, ask.part)});
    return holds;
  }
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

Walk::Walk(const Archive& archive, Section section, uint64_t number, uint64_t salt, Instant now)
    : archive_(archive),
      number_(number),
      salt_(salt),
      parts_{{Part{section}, 0}},
      window_(kLeastWanted),
      began_at_(now),
      progress_at_(now),
      gap_(kFirstGap) {}

std::optional<AskPart> Walk::poll_question(Instant now) {
  auto due = std::ranges::find_if(
      asked_, [&](const auto& each) { return now >= std::max(each.second, heard_at_ + gap_); });
  if (due != asked_.end()) gap_ = std::min(gap_ * 3 / 2, kLongestGap);
  // No further ahead than its window needs: meanwhile the rest may come from others.
  while (due == asked_.end()) {
    const size_t expected = lacking_.size() + asked_.size() * kLeastWanted;
    if (parts_.empty() || asked_.size() >= kMostQuestions || expected >= window_) return std::nullopt;
    const auto next = parts_.extract(std::prev(parts_.end()));
    if (!has_answered() || next.mapped() != own_hash(archive_, next.key()))
      due = asked_.try_emplace(next.key()).first;
  }
  due->second = now + gap_;
  return AskPart{number_, snapshot_, due->first, own_hash(archive_, due->first)};
}

void Walk::handle(Instant now, const PartHolds& holds) {
  // The first question may have been answered twice, and the second is about the same part.
  const bool is_repeat = has_answered() && (holds.slices.size() == 1 || holds.snapshot != snapshot_);
  if (holds.walk != number_ || holds.snapshot == 0 || is_repeat || asked_.erase(holds.part) == 0) return;
  heard_at_ = now;
  const bool is_first = !has_answered();
  if (is_first) {
    snapshot_ = holds.snapshot;
    members_progress_ = holds.progress;
  }
  if (answers_++ < kMostLevels) progress_at_ = now;
  for (const EntryId id : holds.ids) {
    if (!archive_.contains(id)) lacking_.emplace(id ^ salt_, false);
  }
  for (size_t place = 0; place < holds.slices.size() && parts_.size() < kMostParts; ++place) {
    const Part slice{holds.part.section, holds.slices[place].first,
                     place + 1 < holds.slices.size() ? holds.slices[place + 1].first : holds.part.end};
    const bool is_inside = holds.part.first <= slice.first && slice.first < slice.end &&
                           slice.end <= holds.part.end && (is_first || slice != holds.part);
    const uint64_t hash = holds.slices[place].hash;
    if (is_inside && hash != 0 && hash != own_hash(archive_, slice)) parts_.emplace(slice, hash);
  }
}

// The window doubles with each round trip that brings all of it.
std::optional<Want> Walk::poll_wanted(Instant now, const std::function<bool(EntryId)>& is_free) {
  const bool has_stalled = now >= std::max(wanted_at_, served_at_) + gap_;
  Want want;
  size_t asked = 0;
  for (const auto& [salted, is_asked] : lacking_) {
    asked += is_asked;
    if (is_asked && has_stalled && want.ids.size() < kMostIdsOfAPart) want.ids.push_back(salted ^ salt_);
  }
  if (!want.ids.empty()) {
    gap_ = std::min(gap_ * 3 / 2, kLongestGap);
    window_ = kLeastWanted;
  }
  for (auto& [salted, is_asked] : lacking_) {
    if (asked > window_ / 2 || want.ids.size() >= std::min(window_ - asked, kMostIdsOfAPart)) break;
    if (is_asked || !(is_free(salted ^ salt_) || (has_stalled && now >= progress_at_ + gap_))) continue;
    is_asked = true;
    want.ids.push_back(salted ^ salt_);
  }
  if (want.ids.empty()) return std::nullopt;
  wanted_at_ = now;
  want.no_longer = std::exchange(no_longer_, {});
  return want;
}

bool Walk::note_come(Instant now, EntryId id, bool from_its_member, bool is_taken) {
  const auto found = lacking_.extract(id ^ salt_);
  if (!found) return false;
  refused_ += !is_taken;
  if (is_taken) progress_at_ = now;
  if (from_its_member) {
    served_at_ = now;
    window_ = std::min(window_ + 1, kMostWanted);
  } else if (found.mapped() && no_longer_.size() < kMostIdsOfAPart) {
    no_longer_.push_back(id);
  }
  return true;
}

}  // namespace tidemesh::meeting
