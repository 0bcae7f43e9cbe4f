#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <span>
#include <unordered_map>
#include <unordered_set>

#include "meeting/history/stubs.h"

namespace tidemesh::meeting {

inline constexpr std::array<Section, 3> kHistorySections{Section::chat, Section::visits, Section::captions};
// Among those, or beyond them if it is none.
constexpr size_t history_place(Section section) {
  return static_cast<size_t>(std::ranges::find(kHistorySections, section) - kHistorySections.begin());
}
constexpr bool is_history(Section section) { return history_place(section) < kHistorySections.size(); }

inline constexpr Position kBeyondAll{kLatestStamp + 1, 0};

// Bytes of the history's file.
struct Extent {
  uint64_t offset = 0;
  uint32_t length = 0;
};

// All the chat, visits and captions that this node has ever had. It only grows. Memory holds an index and the
// entries that were last used; the rest are in a file, which the host reads when it is asked to. An entry
// whose body this node has not been given is listed and counted like any other, by its stub.
class Archive {
 public:
  struct Item {
    Position position;
    uint64_t arrival = 0;  // how many entries had come before it
  };
  using Read = std::function<Bytes(Extent)>;

  explicit Archive(const Key& meeting) : key_(meeting) {}

  // Reads the whole file, a part at a time, and shows each entry once.
  void load(const Read& read, const std::function<void(const Entry&, size_t bytes)>& show);
  // Its body must be new. Returns its size on the disk.
  size_t add(const Entry& entry);
  // Its id must be new.
  void add(const Stub& stub);
  // For a host that saves the history with the log.
  void restore(const Stub& stub);
  bool contains(EntryId id) const { return records_.contains(id); }
  bool has_body(EntryId id) const { return contains(id) && !is_withheld(id); }
  // It has only the stub.
  bool is_withheld(EntryId id) const { return peek(records_, id).is_withheld; }
  // As stub_of() gives it. Nothing if the archive lacks that entry.
  std::optional<Stub> stub_for(EntryId id) const;
  const Stubs& stubs() const { return stubs_; }
  // None if it is withheld, or only on the disk. It is then read soon, and version() goes up.
  std::optional<Entry> find(EntryId id) const;
  // Has it read if it is only on the disk.
  void prefetch(EntryId id) const;
  bool is_saved(EntryId id) const { return peek(records_, id).is_saved; }
  // All of so many arrivals.
  bool has_saved(uint64_t arrivals) const;

  // How many entries have come. Those before a count never change, so a count names a snapshot.
  uint64_t arrivals() const { return arrivals_; }
  // From `first` up to `end`, in order. Valid until the next change.
  std::span<const Item> between(Section section, Position first, Position end) const;
  size_t size(Section section) const { return between(section, {}, kBeyondAll).size(); }
  // The same wherever the section holds the same entries.
  uint64_t hash(Section section) const { return shelf(section).hash; }
  uint64_t version() const { return version_; }

  // Of the file as it was loaded. Zero if a crash has only torn it.
  uint64_t damaged_bytes() const { return damaged_bytes_; }
  // It has been here in this run, the disk has lost it, and it has not come again.
  bool has_lost(EntryId id) const { return lost_.contains(id); }
  bool lacks_lost() const { return !lost_.empty(); }
  // Goes up with each.
  uint64_t losses() const { return losses_; }

  // The disk takes nothing, and memory can hold no more.
  bool is_choked() const;
  bool has_unsaved() const { return taken_ < unsaved_.size() || !unsaved_stubs_.empty(); }
  // The records to append to the file. With `again`, also those that were taken and never confirmed.
  Bytes take_unsaved(bool again);
  // What was last taken is on the disk, and the file now ends with it.
  void confirm_saved(uint64_t file_bytes);
  // It has been removed or cut short. What memory holds is saved again, and the rest is fetched again.
  // True if memory held it all.
  bool note_file_lost();
  // For a host that has no such file, and saves the history with the log. All of it then stays in memory.
  Bytes take_all();
  void confirm_saved_with_log();

  struct Wanted {
    EntryId id = 0;
    Extent extent;
  };
  std::vector<Wanted> take_wanted();
  // What the file has there. An entry that it has lost is forgotten, and so fetched again.
  void supply(EntryId id, ByteView bytes);

 private:
  struct Record {
    Extent extent;
    Stamp stamp = 0;
    uint64_t arrival = 0;
    uint64_t thread = 0;
    Section section = Section::chat;
    bool is_private = false;
    bool is_withheld = false;
    bool is_saved = false;
    mutable bool is_wanted = false;
  };
  struct Shelf {
    mutable std::vector<Item> items;
    mutable size_t sorted = 0;  // the rest have been added since the last look
    uint64_t hash = 0;
  };

  const Shelf& shelf(Section section) const { return shelves_[history_place(section)]; }
  Shelf& shelf(Section section) { return shelves_[history_place(section)]; }
  Record& index(const Entry& entry, Extent extent);
  void shelve(Section section, Position position);
  void forget(EntryId id);
  std::optional<Entry> entry_in(ByteView record) const;
  void note_evictable(EntryId id);

  Key key_;
  std::unordered_map<EntryId, Record> records_;
  std::array<Shelf, kHistorySections.size()> shelves_;
  Stubs stubs_;
  Bytes unsaved_stubs_;  // to lose these costs only their fetching
  // As on the disk, which takes a third of the room.
  std::unordered_map<EntryId, Bytes> in_memory_;
  std::deque<EntryId> evictable_;  // those of them that are on the disk too, the oldest first
  std::deque<EntryId> unsaved_;
  size_t unsaved_bytes_ = 0;
  size_t taken_ = 0;       // of those
  size_t last_taken_ = 0;  // of those again, at their end
  mutable std::vector<Wanted> wanted_;
  std::unordered_set<EntryId> lost_;
  uint64_t losses_ = 0;
  uint64_t damaged_bytes_ = 0;
  uint64_t arrivals_ = 0;
  uint64_t version_ = 0;
};

}  // namespace tidemesh::meeting
