#include "meeting/saved.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/algorithms.h"
#include "base/datagram.h"
#include "meeting/urgency.h"

namespace tidemesh::meeting {
namespace {

uint64_t checksum_of(const Key& meeting, ByteView body) {
  const Mac mac = mac_of(meeting, body);
  return Reader{mac}.u64();
}

// Moves past it only if it is whole.
std::optional<Record> take_record(ByteView& file, const Key& meeting) {
  Reader in{file};
  const ByteView body = in.bytes(in.u16());
  const uint64_t checksum = in.u64();
  if (!in.ok() || body.empty() || body.size() > kMaxDatagramBytes || checksum != checksum_of(meeting, body))
    return std::nullopt;
  Reader fields_in{body};
  Record record;
  Unpacker{fields_in}(record);
  if (!fields_in.ok()) return std::nullopt;
  file = in.rest();
  return record;
}

// Gives how far it has moved. A record's length has two bytes, and is never zero. A disk can lose megabytes
// to zeros, and an order's answer may wait for them to be read.
size_t skip_damage(ByteView& file) {
  static constexpr std::array<uint8_t, 256> kZeros{};
  size_t zeros = 0;
  while (file.size() - zeros >= kZeros.size() && std::memcmp(&file[zeros], kZeros.data(), kZeros.size()) == 0)
    zeros += kZeros.size();
  const size_t skipped = zeros > 0 ? zeros - 1 : 1;
  file = file.subspan(skipped);
  return skipped;
}

constexpr size_t kBytesAroundABody = sizeof(uint16_t) + sizeof(uint64_t);

// It is shorter than it says, and not because its length is what was damaged.
bool is_torn(ByteView gap, const Key& meeting) {
  Reader in{gap};
  const size_t length = in.u16();
  if (gap.size() <= kBytesAroundABody) return true;
  if (length > kMaxDatagramBytes || gap.size() >= length + kBytesAroundABody) return false;
  const ByteView body = in.bytes(gap.size() - kBytesAroundABody);
  return in.u64() != checksum_of(meeting, body);
}

// As for_each_record(), and it says of each whether it may have been planted. True if the file has damage.
bool read_records(ByteView file, const Key& meeting, const auto& take) {
  const size_t size = file.size();
  bool damaged = false;
  while (!file.empty()) {
    // Members can make checksums too, and put what looks like a record inside one of their entries. Such a
    // run is short, and ends in the rest of that entry.
    ByteView ahead = file;
    while (damaged && file.size() - ahead.size() < kMaxDatagramBytes && take_record(ahead, meeting)) continue;
    const bool may_be_planted = damaged && !ahead.empty() && file.size() - ahead.size() < kMaxDatagramBytes;
    for (size_t offset = size - file.size(); auto record = take_record(file, meeting);
         offset = size - file.size()) {
      const Entry* entry = std::get_if<Entry>(&*record);
      if (!may_be_planted || (entry && entry->is_authentic(meeting)))
        take(*record, offset, size - file.size() - offset, may_be_planted);
    }
    if (file.empty()) break;
    skip_damage(file);
    damaged = true;
  }
  return damaged;
}

struct Saved {
  Entry entry;
  bool may_lack_grounds;
};

// Each after those without which it cannot be checked, or on which its room depends.
int rank_in_loading(const Entry& entry) {
  if (entry.section() == Section::badges) return entry.as<Goodbye>() ? 11 : 10;
  if (entry.section() != Section::orders) return 11;
  return entry.as<Redating>() ? static_cast<int>(Urgency::roll) : static_cast<int>(urgency_of(entry));
}

// A dismissal by 0.1.0 brought nothing back that its chair's orders had overruled.
void drop_overruled_by(const PeerId& chair, std::vector<Saved>& earlier) {
  std::map<Subject, const Entry*> latest;
  for (const auto& [entry, may_lack_grounds] : earlier) {
    const Entry*& last = latest[entry.subject()];
    if (!last || entry.order() > last->order()) last = &entry;
  }
  std::set<Subject> lost;
  for (const auto& [subject, entry] : latest) {
    if (entry->author == chair && entry->section() == Section::orders) lost.insert(subject);
  }
  std::erase_if(earlier, [&](const Saved& each) { return lost.contains(each.entry.subject()); });
}

// An order was saved only if its author had the right to give it. So if nothing shows that, what did was in a
// damaged record.
void load(Log& log, const Saved& saved) {
  const Entry& entry = saved.entry;
  const Log::Verdict verdict = log.weigh(entry);
  const bool lacks_grounds = verdict == Log::Verdict::refused && entry.section() == Section::orders &&
                             !entry.as<Founding>() && !log.orders().is_spent(entry);
  if (verdict == Log::Verdict::wanted || (saved.may_lack_grounds && lacks_grounds)) log.add(entry);
}

}  // namespace

void append_record(Bytes& file, const Key& meeting, const Record& record) {
  const Bytes body = packed(record);
  Writer out{file};
  out.u16(static_cast<uint16_t>(body.size()));
  out.bytes(body);
  out.u64(checksum_of(meeting, body));
}

std::vector<const Entry*> take_entries_to_save(Log& log, bool everything) {
  std::vector<const Entry*> entries = log.take_unsaved();
  if (everything) {
    entries.clear();
    for (const Section section : kLogSections)
      std::ranges::copy(log.by_id(section) | std::views::values, std::back_inserter(entries));
    // After a failed write these are appended, and may be torn in their turn.
    std::ranges::stable_partition(entries, [](const Entry* entry) { return !entry->as<Dismissal>(); });
    return entries;
  }
  // A write can be torn, and no dismissal may be on the disk without the countersignatures that it called
  // for.
  if (std::ranges::none_of(entries, &Entry::is<Dismissal>)) return entries;
  const auto ahead = filtered(entries, [](const Entry* each) { return each->witness.has_value(); });
  entries.insert(entries.begin(), ahead.begin(), ahead.end());
  return entries;
}

void load_records(ByteView file, Log& log) {
  std::vector<Saved> all;
  const bool has_damage =
      read_records(file, log.key(), [&](Record& record, size_t, size_t, bool may_be_planted) {
        Entry* entry = std::get_if<Entry>(&record);
        if (!entry || !contains(kLogSections, entry->section())) return;
        if (const auto* old = entry->as<Appointment>(); old && !old->chair && !may_be_planted)
          drop_overruled_by(old->who, all);
        all.push_back({std::move(*entry), !may_be_planted});
      });
  std::ranges::stable_sort(all, {}, [](const Saved& each) { return rank_in_loading(each.entry); });
  for (Saved& each : all) {
    each.may_lack_grounds &= has_damage;
    load(log, each);
  }
  log.take_unsaved();
  log.confirm_saved(log.version());
}

std::set<PeerId> older_visitors(ByteView file, const Key& meeting) {
  std::set<PeerId> visitors;
  while (!file.empty()) {
    const std::optional<Record> record = take_record(file, meeting);
    if (!record) skip_damage(file);
    const Entry* entry = record ? std::get_if<Entry>(&*record) : nullptr;
    if (entry && entry->as<Visit>()) visitors.insert(entry->author);
    const Mark* mark = record ? std::get_if<Mark>(&*record) : nullptr;
    if (mark && *mark == Mark::keeps_sightings) break;
  }
  return visitors;
}

size_t damaged_bytes(ByteView file, const Key& meeting) {
  size_t damaged = 0;
  while (!file.empty()) {
    if (take_record(file, meeting)) continue;
    damaged += skip_damage(file);
  }
  return damaged;
}

bool has_lost_records(ByteView file, const Key& meeting, bool begins_midway) {
  for (ByteView rest = file; !rest.empty();) {
    const ByteView from = rest;
    size_t gap = 0;
    for (; !rest.empty() && !take_record(rest, meeting); rest = rest.subspan(1)) {
      if (++gap > kMaxDatagramBytes + kBytesAroundABody) return true;
    }
    if (!std::exchange(begins_midway, false) && !is_torn(from.first(gap), meeting)) return true;
  }
  return false;
}

void for_each_record(ByteView file, const Key& meeting,
                     const std::function<void(const Record&, size_t, size_t)>& take) {
  read_records(file, meeting, [&](const Record& record, size_t offset, size_t length, bool) {
    take(record, offset, length);
  });
}

}  // namespace tidemesh::meeting
