#include "meeting/saved.h"

#include <algorithm>
#include <utility>

#include "base/datagram.h"
#include "meeting/fields.h"

namespace tidemesh::meeting {

template <typename Coder, Is<WasSent> M>
void fields(Coder& code, M& m) {
  code(Fixed{m.id});
}

template <typename Coder, Is<OpenRoll> M>
void fields(Coder& code, M& m) {
  code(m.stamp, m.given);
}

template <typename Coder, Is<OpenLink> M>
void fields(Coder& code, M& m) {
  code(m.roll, m.replaced);
}

template <typename Coder, Is<HeardOut> M>
void fields(Coder& code, M& m) {
  code(m.given, m.id);
}

template <typename Coder, Is<LeftOff> M>
void fields(Coder& code, M& m) {
  code(m.stamp, m.given, m.id, m.seen, m.by);
}

template <typename Coder, Is<SavedDoubt> M>
void fields(Coder& code, M& m) {
  code(m.doubt.id, m.doubt.run, Fixed{m.doubt.visit}, m.doubt.on_roll, m.doubt.is_proved, m.of_link, m.stamp);
}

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

bool is_mark(const Record& record, Mark mark) {
  return std::holds_alternative<Mark>(record) && std::get<Mark>(record) == mark;
}

// Until `take` returns false.
void for_each_until(ByteView file, const Key& meeting, const std::function<bool(const Record&)>& take) {
  while (!file.empty()) {
    const std::optional<Record> record = take_record(file, meeting);
    if (record && !take(*record)) return;
    if (!record) file = file.subspan(1);
  }
}

// An order was saved only if its author had the right to give it. So if nothing shows that, what did was in a
// damaged record. Whatever has made the order void since comes later in the file.
std::vector<Entry> load(Log& log, Entry entry, bool after_damage) {
  // Its date passed once, and today's clock may be the one that is wrong.
  const Log::Verdict verdict = log.weigh(entry, entry.stamp);
  const bool lacks_grounds = verdict == Log::Verdict::refused && entry.section() == Section::orders;
  if (verdict == Log::Verdict::wanted || (after_damage && lacks_grounds && !entry.as<Founding>()))
    return log.add(std::move(entry));
  if (verdict == Log::Verdict::stale && entry.section() == Section::orders)
    log.recall_overruled(std::move(entry));
  return {};
}

// Which entries stay depends on who has seen whom, and so do the sightings themselves. Each round of those
// brings back the word of the members who are one step further from the chairs.
void load_bounded(Log& log, std::vector<Entry> entries) {
  constexpr int kMostRounds = 16;
  const auto rest = std::ranges::stable_partition(
      entries, [](const Entry& entry) { return entry.as<Acquaintance>() || entry.as<Sighting>(); });
  const std::ranges::subrange words{entries.begin(), rest.begin()};
  for (int round = 0; round < kMostRounds; ++round) {
    const uint64_t before = log.hash(Section::visits);
    for (const Entry& entry : words) load(log, entry, false);
    log.tidy();
    if (log.hash(Section::visits) == before) break;
  }
  for (Entry& entry : rest) load(log, std::move(entry), false);
}

}  // namespace

void append_record(Bytes& file, const Key& meeting, const Record& record) {
  Bytes body;
  Writer body_out{body};
  Packer{body_out}(record);
  Writer out{file};
  out.u16(static_cast<uint16_t>(body.size()));
  out.bytes(body);
  out.u64(checksum_of(meeting, body));
}

std::vector<const Entry*> take_entries_to_save(Log& log, bool everything) {
  std::vector<const Entry*> entries = log.take_unsaved();
  if (everything) {
    entries.clear();
    for (const Entry& entry : log.between({}, {kTopic<Dismissal>})) entries.push_back(&entry);
    std::ranges::copy(log.overruled(), std::back_inserter(entries));
    for (const Entry& entry : log.between({kTopic<Dismissal>}, {std::variant_size_v<Body>}))
      entries.push_back(&entry);
    return entries;
  }
  // A write can be torn, and no dismissal may be on the disk without the countersignatures that it called
  // for.
  std::vector<const Entry*> ahead;
  if (std::ranges::any_of(entries, [](const Entry* entry) { return entry->as<Dismissal>() != nullptr; }))
    std::ranges::copy_if(entries, std::back_inserter(ahead),
                         [](const Entry* each) { return each->witness.has_value(); });
  entries.insert(entries.begin(), ahead.begin(), ahead.end());
  return entries;
}

std::set<EntryId> load_records(ByteView file, Log& log, SavedRolls* rolls, std::vector<Entry>* voided) {
  std::set<EntryId> sent;
  std::vector<Entry> bounded;
  Coverage chat, visits;
  for (bool damaged = false; !file.empty(); damaged = true) {
    const size_t left = file.size();
    std::vector<Record> run;
    while (std::optional<Record> record = take_record(file, log.key())) run.push_back(std::move(*record));
    // Members can make checksums too, and put what looks like a record inside one of their entries. Such a
    // run is short, and ends in the rest of that entry.
    const bool may_be_planted = damaged && !file.empty() && left - file.size() < kMaxDatagramBytes;
    bool stop_follows = false;
    for (Record& record : run) {
      const bool is_lifted = std::exchange(stop_follows, is_mark(record, Mark::stop_follows));
      if (Entry* entry = std::get_if<Entry>(&record)) {
        if (may_be_planted && !entry->is_authentic(log.key())) continue;
        if (is_lifted && log.is_missed_stop(*entry)) {
          log.note_missed_stop(*entry);
        } else if (entry->section() == Section::orders) {
          std::vector<Entry> undone = load(log, std::move(*entry), damaged && !may_be_planted);
          if (voided) std::ranges::move(undone, std::back_inserter(*voided));
        } else if (!is_history(*entry)) {
          bounded.push_back(std::move(*entry));
        }
      }
      if (may_be_planted) continue;
      if (const auto* was_sent = std::get_if<WasSent>(&record)) sent.insert(was_sent->id);
      if (is_mark(record, Mark::had_all_chat)) chat.note_calm();
      if (is_mark(record, Mark::had_all_visits)) visits.note_calm();
      if (is_mark(record, Mark::chat_rush_ended)) chat.note_lull();
      if (is_mark(record, Mark::visits_rush_ended)) visits.note_lull();
      if (is_mark(record, Mark::had_chat_but_for_a_rush)) chat.note_complete();
      if (is_mark(record, Mark::had_visits_but_for_a_rush)) visits.note_complete();
      if (!rolls) continue;
      if (const auto* door = std::get_if<OpenRoll>(&record)) rolls->door = *door;
      if (const auto* link = std::get_if<OpenLink>(&record)) rolls->link = *link;
      if (const auto* heard = std::get_if<HeardOut>(&record)) rolls->heard.insert(*heard);
      if (const auto* left_off = std::get_if<LeftOff>(&record)) rolls->left_off.insert(*left_off);
      if (is_mark(record, Mark::doubts_follow)) rolls->doubts.clear();
      if (const auto* doubt = std::get_if<SavedDoubt>(&record)) rolls->doubts.push_back(*doubt);
    }
    if (!file.empty()) file = file.subspan(1);
  }
  load_bounded(log, std::move(bounded));
  chat.keep_only([&](EntryId id) { return log.by_id(Section::chat).contains(id); });
  visits.keep_only([&](EntryId id) { return log.by_id(Section::visits).contains(id); });
  log.coverage(Section::chat) = std::move(chat);
  log.coverage(Section::visits) = std::move(visits);
  log.take_unsaved();
  log.take_lifted_stops(false);
  log.confirm_saved(log.version());
  return sent;
}

std::set<PeerId> older_visitors(ByteView file, const Key& meeting) {
  std::set<PeerId> visitors;
  for_each_until(file, meeting, [&](const Record& record) {
    if (const Entry* entry = std::get_if<Entry>(&record); entry && entry->as<Visit>())
      visitors.insert(entry->author);
    return !is_mark(record, Mark::keeps_sightings);
  });
  return visitors;
}

size_t damaged_bytes(ByteView file, const Key& meeting) {
  size_t damaged = 0;
  while (!file.empty()) {
    if (take_record(file, meeting)) continue;
    file = file.subspan(1);
    ++damaged;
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
  const size_t size = file.size();
  for (bool damaged = false; !file.empty(); damaged = true) {
    // Members can make checksums too, and put what looks like a record inside one of their entries. Such a
    // run is short, and ends in the rest of that entry.
    ByteView ahead = file;
    while (damaged && file.size() - ahead.size() < kMaxDatagramBytes && take_record(ahead, meeting)) continue;
    const bool may_be_planted = damaged && !ahead.empty() && file.size() - ahead.size() < kMaxDatagramBytes;
    for (size_t offset = size - file.size(); const auto record = take_record(file, meeting);
         offset = size - file.size()) {
      const Entry* entry = std::get_if<Entry>(&*record);
      if (!may_be_planted || (entry && entry->is_authentic(meeting)))
        take(*record, offset, size - file.size() - offset);
    }
    if (!file.empty()) file = file.subspan(1);
  }
}

}  // namespace tidemesh::meeting
