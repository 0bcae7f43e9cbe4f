#pragma once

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
  // How many blocks, from the first on, list only what is here.
  uint64_t held_through() const;
  bool holds_all() const { return held_through() == chain_.length(); }
  // Those of that block's entries that are not here.
  std::vector<EntryId> lacking_of(const Block& block) const;
  // The chain, and all that this block lists. With `takes_stubs`, one will do for an entry of an earlier call
  // that this node is not given.
  bool is_on_disk(const Block& block, bool takes_stubs) const;

  // Somebody waits to be told that these are saved: messages, ballots, captions, questions, closes and
  // goodbyes.
  bool has_pressing() const;
  bool has_unlisted() const;
  // Lists as much as fits of what is here and not saved: what is pressing first, and otherwise the oldest.
  void fill(Block& block) const;
  // More is pressing than one block can list.
  bool has_pressing_backlog() const {
    return unlisted(pressing_, Block::kMostIds + 1).size() > Block::kMostIds;
  }

 private:
  // Ids in the order in which they came. All before `next` are saved.
  struct Queue {
    std::vector<EntryId> ids;
    mutable size_t next = 0;
  };

  void rewind_if_due() const;
  bool holds_order(EntryId id) const;
  std::vector<EntryId> unlisted(const Queue& queue, size_t most) const;
  const std::vector<EntryId>& unlisted_orders() const;

  const Log& log_;
  const Archive& archive_;
  keepers::Chain chain_;
  Queue pressing_;
  Queue others_;

  // What has been worked out so far. It holds until the chain forks or the archive drops something.
  mutable uint64_t setbacks_ = 0;
  mutable uint64_t held_through_ = 0;
  mutable uint64_t on_disk_through_ = 0;
  mutable std::vector<EntryId> unlisted_orders_;
  mutable std::pair<uint64_t, const void*> orders_sought_;  // their hash, and the chain's tip
};

}  // namespace tidemesh::meeting
