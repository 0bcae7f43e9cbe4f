#pragma once

#include <set>

#include "meeting/entry.h"

namespace tidemesh::meeting {

// What comparing has shown of how another member's section differs from this node's. Two hashes that differ
// do not say who lacks what, and two logs can differ for good, if one refuses what the other holds.
class Difference {
 public:
  void note_it_lacks(EntryId id) { note(it_lacks_, id); }
  // It has sent this, and this node will not have it.
  void note_declined(EntryId id) { note(declined_, id); }

  // Whether those entries are all the difference, so that nothing is to be had from that member. They are
  // forgotten when either hash changes.
  bool is_explained(uint64_t own_hash, uint64_t their_hash) {
    if (std::pair{own_hash, their_hash} != hashes_) *this = {};
    hashes_ = {own_hash, their_hash};
    const bool explained = their_hash == own_hash - it_lacks_.sum + declined_.sum;
    times_explained_ += explained;
    return explained;
  }
  // What it lacks has been sent to it again and again, so it is refused there, and not merely lost.
  bool is_for_good() const { return times_explained_ >= kTries; }

 private:
  static constexpr size_t kMostIds = 1024;
  static constexpr size_t kTries = 4;

  struct Ids {
    std::set<EntryId> all;
    uint64_t sum = 0;
  };
  static void note(Ids& ids, EntryId id) {
    if (ids.all.size() < kMostIds && ids.all.insert(id).second) ids.sum += id;
  }

  Ids it_lacks_;
  Ids declined_;
  std::pair<uint64_t, uint64_t> hashes_;
  size_t times_explained_ = 0;
};

}  // namespace tidemesh::meeting
