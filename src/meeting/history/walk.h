#pragma once

#include <map>
#include <set>

#include "base/time.h"
#include "meeting/history/messages.h"

namespace tidemesh::meeting {

// One side of range-based set reconciliation.
PartHolds answer(const Archive& archive, const AskPart& ask);

// The other side: it finds all that one member had in one section when it first answered, and that this node
// lacks, the newest first. That claim never grows, so a walk ends however busy the meeting is.
class Walk {
 public:
  Walk(const Archive& archive, Section section, uint64_t number, Instant now);

  // The next question to send, or to send again.
  std::optional<AskPart> poll_question(Instant now);
  void handle(Instant now, const PartHolds& holds);
  // The entries to ask for now. `is_free` is false for one that is on its way from somebody else, and takes
  // it otherwise.
  std::vector<EntryId> poll_wanted(Instant now, const std::function<bool(EntryId)>& is_free);
  // It has come from anybody, and has been taken or refused. True if this walk had found it.
  bool note_come(Instant now, EntryId id, bool is_taken);

  bool has_answered() const { return snapshot_ != 0; }
  bool is_of_complete_member() const { return is_of_complete_member_; }
  bool is_done() const { return parts_.empty() && asked_.empty() && lacking_.empty(); }
  // Of the entries that it has found, so many this node has had to refuse.
  size_t refused() const { return refused_; }
  Instant began_at() const { return began_at_; }
  Instant progress_at() const { return progress_at_; }

 private:
  const Archive& archive_;
  uint64_t number_;
  uint64_t snapshot_ = 0;
  bool is_of_complete_member_ = false;
  std::set<Part> parts_;
  std::map<Part, Instant> asked_;
  std::map<EntryId, bool> lacking_;  // and whether it has been asked for
  size_t refused_ = 0;
  Instant began_at_;
  Instant progress_at_;
  Instant wanted_at_ = kLongAgo;
};

}  // namespace tidemesh::meeting
