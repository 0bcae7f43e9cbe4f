#pragma once

#include <set>

#include "keepers/chain.h"
#include "meeting/history/archive.h"
#include "meeting/log.h"

namespace tidemesh::meeting {

// The keepers' chain, beside what this node holds: which entries are saved, how much of what is saved is
// here, and what is here and has yet to be saved.
class Holdings {
 public:
  using Block = keepers::Block;

  Holdings(const Log& log, const Archive& archive) : log_(log), archive_(archive) {}

  // Of each entry, as it comes into the archive. `is_stored` if it is read from the disk at a start.
  void add(const Entry& entry, bool is_stored);
  // Call once the log may have its organiser.
  void follow_log();

  const keepers::Chain& chain() const { return chain_; }
  // A majority of the keepers has that entry or order on its disks. Nothing else is ever called saved.
  bool is_saved(EntryId id) const { return chain_.saved_in(id).has_value(); }
  // The same for a batch of ballots on that question, which must also have come before the vote was stopped.
  bool is_saved_in_time(EntryId batch, EntryId question) const;
  // That is a batch of ballots which can no longer be.
  bool is_too_late(EntryId id) const;
  // How many keepers but that one have said that it is on their disks. Nothing while it is pending, or if
  // it came too late.
  std::optional<size_t> copies(EntryId id, const PeerId& but) const;
  // How many blocks, from the first on, list only what is here. A stub will do.
  uint64_t held_through() const;
  bool holds_all() const { return held_through() == chain_.length(); }
  // Of a chain of that length. In a busy meeting the entries of the last block or two are always on their
  // way.
  bool is_far_behind(uint64_t length) const { return held_through() + 2 < length; }
  // Whether something of that section is saved, and here only as a stub. Anybody can make up other stubs.
  bool withholds(Section section) const;
  // The same for what may be a ballot on that question.
  bool withholds_ballots_on(EntryId question) const;
  // The number of the first block that lists something of which only the stub is here, if any does.
  std::optional<uint64_t> first_withheld(uint64_t from = 1) const;
  // The chain and this block's orders are on the disk.
  bool has_grounds(const Block& block) const;
  const Archive& archive() const { return archive_; }

  // Somebody waits to be told that these are saved: messages, ballots, captions, questions, closes and
  // goodbyes.
  bool has_pressing() const;
  bool has_unlisted() const;
  // As many as fit a block: what is pressing first, and otherwise the oldest. Those that the keepers cannot
  // save are set aside, and count as listed until review_set_aside() finds that they can.
  using CanSave = std::function<bool(EntryId)>;
  std::vector<EntryId> take_unlisted(const CanSave& can_save);
  void review_set_aside(const CanSave& can_save);
  // Those of the latest messages, ballots and captions that are saved with fewer holders than that.
  std::vector<EntryId> held_by_fewer(int holders) const;
  const std::vector<EntryId>& unlisted_orders() const;
  // More is pressing than one block can list.
  bool has_pressing_backlog() const {
    return unlisted(pressing_, Block::kMostIds + 1).size() > Block::kMostIds;
  }

 private:
  // Ids in the order in which they came. All before `next` are saved or set aside.
  struct Queue {
    std::vector<EntryId> ids;
    mutable size_t next = 0;
  };

  void rewind_if_due() const;
  bool holds_order(EntryId id) const;
  std::vector<EntryId> unlisted(const Queue& queue, size_t most) const;

  const Log& log_;
  const Archive& archive_;
  keepers::Chain chain_;
  Queue pressing_;
  Queue others_;
  mutable std::set<EntryId> set_aside_;
  EntryId reviewed_ = 0;  // the last of those

  // What has been worked out so far. It holds until the chain forks, a new era begins or the archive drops
  // something.
  mutable uint64_t setbacks_ = 0;
  mutable uint64_t held_through_ = 0;
  mutable uint64_t on_disk_through_ = 0;
  mutable std::vector<EntryId> unlisted_orders_;
  mutable std::pair<uint64_t, const void*> orders_sought_;  // their hash, and the chain's tip
};

}  // namespace tidemesh::meeting
