#include "meeting/history/archive.h"

#include <algorithm>
#include <utility>

#include "meeting/saved.h"

namespace tidemesh::meeting {
namespace {

// Several times what all who fetch or follow ask for at once. They take 10 MB at most.
constexpr size_t kMostEvictable = 8192;
// Two days of the daily call, for a disk that is full.
constexpr size_t kMostUnsavedBytes = 16 << 20;
constexpr uint32_t kPartBytes = 4 << 20;
constexpr uint32_t kOverlapBytes = 4096;  // more than a record

}  // namespace

void Archive::load(const Read& read, const std::function<void(const Entry&, size_t)>& show) {
  uint64_t whole_bytes = 0;
  uint64_t end = 0;  // of the last record
  bool has_lost = false;
  for (uint64_t start = 0;; start += kPartBytes) {
    const Bytes part = read({start, kPartBytes + kOverlapBytes});
    bool has_gap = false;
    for_each_record(part, key_, [&](const meeting::Record& record, size_t offset, size_t length) {
      const Entry* entry = std::get_if<Entry>(&record);
      if (start > 0 && offset + length <= kOverlapBytes) return;
      has_gap |= std::exchange(end, start + offset + length) != start + offset;
      whole_bytes += length;
      if (const auto* stub = std::get_if<Stub>(&record)) restore(*stub);
      if (!entry || !is_history(entry->section()) || has_body(entry->id)) return;
      index(*entry, {start + offset, static_cast<uint32_t>(length)}).is_saved = true;
      show(*entry, length);
    });
    const bool is_last = part.size() <= kPartBytes;
    has_gap |= end < start + (is_last ? part.size() : kPartBytes);
    has_lost |= has_gap && has_lost_records(part, key_, start > 0);
    if (!is_last) continue;
    damaged_bytes_ = has_lost ? start + part.size() - whole_bytes : 0;
    return;
  }
}

void Archive::shelve(Section section, Position position) {
  shelf(section).items.push_back({position, arrivals_++});
  shelf(section).hash += position.second;
  ++version_;
}

void Archive::forget(EntryId id) {
  const Record record = records_.extract(id).mapped();
  if (record.is_withheld) stubs_.remove(record.section, {record.stamp, id});
  const Item* item = between(record.section, {record.stamp, id}, kBeyondAll).data();
  Shelf& from = shelf(record.section);
  from.items.erase(from.items.begin() + (item - from.items.data()));
  from.sorted = from.items.size();
  from.hash -= id;
}

Archive::Record& Archive::index(const Entry& entry, Extent extent) {
  const std::optional<Stub> earlier = stub_for(entry.id);
  if (earlier && earlier->section == entry.section() && earlier->stamp == entry.stamp) {
    stubs_.remove(earlier->section, earlier->position());
    ++arrivals_;
    ++version_;
  } else {
    if (earlier) forget(entry.id);  // that stub was false
    shelve(entry.section(), entry.order());
  }
  lost_.erase(entry.id);
  const std::optional<Stub> stub = stub_of(entry);
  return records_[entry.id] = {extent,          entry.stamp,     arrivals_ - 1, stub ? stub->thread : 0,
                               entry.section(), stub.has_value()};
}

void Archive::restore(const Stub& stub) {
  if (contains(stub.id)) return;
  shelve(stub.section, stub.position());
  records_[stub.id] = {{}, stub.stamp, arrivals_ - 1, stub.thread, stub.section, true, true};
  stubs_.add(stub);
}

void Archive::add(const Stub& stub) {
  restore(stub);
  append_record(unsaved_stubs_, key_, stub);
}

std::optional<Stub> Archive::stub_for(EntryId id) const {
  const Record& record = peek(records_, id);
  return record.is_private ? std::optional{Stub{record.section, record.stamp, id, record.thread}}
                           : std::nullopt;
}

size_t Archive::add(const Entry& entry) {
  Bytes record;
  append_record(record, key_, entry);
  index(entry, {0, static_cast<uint32_t>(record.size())});
  unsaved_.push_back(entry.id);
  unsaved_bytes_ += record.size();
  in_memory_.emplace(entry.id, record);  // a copy has no spare room
  return record.size();
}

std::optional<Entry> Archive::entry_in(ByteView bytes) const {
  std::optional<Entry> found;
  for_each_record(bytes, key_, [&](const meeting::Record& record, size_t, size_t length) {
    if (const Entry* entry = std::get_if<Entry>(&record); entry && length == bytes.size()) found = *entry;
  });
  return found;
}

std::optional<Entry> Archive::find(EntryId id) const {
  prefetch(id);
  const auto held = in_memory_.find(id);
  return held == in_memory_.end() ? std::nullopt : entry_in(held->second);
}

void Archive::prefetch(EntryId id) const {
  const auto record = in_memory_.contains(id) ? records_.end() : records_.find(id);
  if (record != records_.end() && !record->second.is_withheld &&
      !std::exchange(record->second.is_wanted, true))
    wanted_.push_back({id, record->second.extent});
}

bool Archive::has_saved(uint64_t arrivals) const {
  return unsaved_.empty() || records_.at(unsaved_.front()).arrival >= arrivals;
}

std::span<const Archive::Item> Archive::between(Section section, Position first, Position end) const {
  std::vector<Item>& items = shelf(section).items;
  if (const size_t sorted = std::exchange(shelf(section).sorted, items.size()); sorted < items.size()) {
    const auto added = items.begin() + static_cast<ptrdiff_t>(sorted);
    std::ranges::sort(added, items.end(), {}, &Item::position);
    const auto from = std::ranges::lower_bound(items.begin(), added, added->position, {}, &Item::position);
    std::ranges::inplace_merge(from, added, items.end(), {}, &Item::position);
  }
  const auto from = std::ranges::lower_bound(items, first, {}, &Item::position);
  return {from, std::ranges::lower_bound(from, items.end(), end, {}, &Item::position)};
}

bool Archive::is_choked() const { return unsaved_bytes_ > kMostUnsavedBytes; }

Bytes Archive::take_unsaved(bool again) {
  if (again) taken_ = 0;
  last_taken_ = unsaved_.size() - taken_;
  Bytes records = std::exchange(unsaved_stubs_, {});
  for (; taken_ < unsaved_.size(); ++taken_) Writer{records}.bytes(in_memory_.at(unsaved_[taken_]));
  return records;
}

void Archive::confirm_saved(uint64_t file_bytes) {
  for (; last_taken_ > 0; --last_taken_) {
    const auto last = unsaved_.begin() + static_cast<ptrdiff_t>(--taken_);
    Record& record = records_.at(*last);
    record.is_saved = true;
    record.extent.offset = file_bytes -= record.extent.length;
    unsaved_bytes_ -= record.extent.length;
    note_evictable(*last);
    unsaved_.erase(last);
  }
}

bool Archive::note_file_lost() {
  std::vector<EntryId> ids;
  std::unordered_map<EntryId, Record> records = std::exchange(records_, {});
  for (const auto& [id, record] : records) {
    if (in_memory_.contains(id)) ids.push_back(id);
    if (!in_memory_.contains(id) && !record.is_withheld) losses_ += lost_.insert(id).second;
  }
  std::ranges::sort(ids, {}, [&](EntryId id) { return records.at(id).arrival; });
  const std::unordered_map<EntryId, Bytes> held = std::exchange(in_memory_, {});
  shelves_ = {};
  stubs_ = {};
  evictable_.clear();
  unsaved_.clear();
  unsaved_bytes_ = taken_ = last_taken_ = 0;
  for (const EntryId id : ids) {
    if (const std::optional<Entry> entry = entry_in(held.at(id))) add(*entry);
  }
  return lost_.empty();
}

Bytes Archive::take_all() {
  taken_ = unsaved_.size();
  Bytes records;
  for (const auto& [id, record] : in_memory_) Writer{records}.bytes(record);
  unsaved_stubs_.clear();
  for (const Section section : kHistorySections) {
    for (const auto& [position, stub] : stubs_.in(section)) append_record(records, key_, stub);
  }
  return records;
}

void Archive::confirm_saved_with_log() {
  for (; taken_ > 0; --taken_, unsaved_.pop_front()) {
    Record& record = records_.at(unsaved_.front());
    record.is_saved = true;
    unsaved_bytes_ -= record.extent.length;
  }
}

void Archive::note_evictable(EntryId id) {
  evictable_.push_back(id);
  if (evictable_.size() <= kMostEvictable) return;
  in_memory_.erase(evictable_.front());
  evictable_.pop_front();
}

std::vector<Archive::Wanted> Archive::take_wanted() { return std::exchange(wanted_, {}); }

void Archive::supply(EntryId id, ByteView bytes) {
  const auto record = records_.find(id);
  if (record == records_.end() || !std::exchange(record->second.is_wanted, false)) return;
  ++version_;
  const std::optional<Entry> entry = entry_in(bytes);
  if (entry && entry->id == id && in_memory_.try_emplace(id, bytes.begin(), bytes.end()).second)
    note_evictable(id);
  if (in_memory_.contains(id)) return;
  forget(id);
  lost_.insert(id);
  ++losses_;
}

}  // namespace tidemesh::meeting
