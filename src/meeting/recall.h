#pragma once

#include "base/time.h"
#include "meeting/log.h"

namespace tidemesh::meeting {

// Picks, from any number of saved messages, visits and departures, those that the log may have room for
// again. It keeps no reference to the log, so it can work on another thread.
class Recall {
 public:
  explicit Recall(Credits credits) : credits_(std::move(credits)) {}

  // Only if it is `authentic`, which is asked only of those that are wanted.
  void offer(const Entry& entry, const std::function<bool(const Entry&)>& authentic);

  struct Found {
    std::vector<Entry> entries;
    bool has_strangers = false;  // some were left because their authors have no credit
  };
  Found take() &&;

 private:
  Credits credits_;
  Retention chat_{kChatCapacity};
  Retention visits_{kVisitsCapacity};
  std::map<EntryId, Entry> entries_;
  bool has_strangers_ = false;
};

// Says when a node with a full log should read its disk: at the start, when a removal may have made room, and
// when somebody has become known whose entries a flood may have pushed out before that.
class RecallTimer {
 public:
  std::optional<Recall> take_due(Instant now, const Log& log);
  // With nothing if it failed.
  void note_read(Instant now, const Recall::Found* found);

 private:
  std::optional<uint64_t> removals_;  // as they were when the last reading began
  Credits credits_;                   // the same
  uint64_t looked_at_ = 0;            // the log's version
  bool has_strangers_ = false;
  Instant began_at_ = kLongAgo;
  Instant again_at_ = kLongAgo;
  Instant look_at_ = kLongAgo;
};

}  // namespace tidemesh::meeting
