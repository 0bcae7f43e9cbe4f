#pragma once

#include <map>

#include "base/time.h"
#include "meeting/history/messages.h"

namespace tidemesh::meeting {

// One side of range-based set reconciliation.
PartHolds answer(const Archive& archive, const AskPart& ask);

// The other side: it finds all that one member had in one section when it first answered, and that this node
// lacks, the newest first. That claim never grows, so a walk ends however busy the meeting is.
class Walk {
 public:
  // It asks for entries in an order that `salt` decides, so that those who fetch from one thin line can
  // trade.
  Walk(const Archive& archive, Section section, uint64_t number, uint64_t salt, Instant now);

  // The next question to send, or to send again.
  std::optional<AskPart> poll_question(Instant now);
  void handle(Instant now, const PartHolds& holds);
  // The entries to ask for now. `is_free` is false for one that is on its way from somebody else, and takes
  // it otherwise.
  std::optional<Want> poll_wanted(Instant now, const std::function<bool(EntryId)>& is_free);
  // It has come from that member or another, and has been taken or refused. True if this walk had found it.
  bool note_come(Instant now, EntryId id, bool from_its_member, bool is_taken);

  bool has_answered() const { return snapshot_ != 0; }
  Progress members_progress() const { return members_progress_; }  // as it first answered
  bool is_done() const { return parts_.empty() && asked_.empty() && lacking_.empty(); }
  // Of the entries that it has found, so many this node has had to refuse.
  size_t refused() const { return refused_; }
  Instant began_at() const { return began_at_; }
  Instant progress_at() const { return progress_at_; }

 private:
  const Archive& archive_;
  uint64_t number_;
  uint64_t salt_;
  uint64_t snapshot_ = 0;
  Progress members_progress_;
  std::map<Part, uint64_t> parts_;  // that differ, with that member's hashes
  std::map<Part, Instant> asked_;
  std::map<uint64_t, bool> lacking_;  // by salted id, and whether it has been asked for
  size_t window_;                     // how many may be
  std::vector<EntryId> no_longer_;
  size_t answers_ = 0;
  size_t refused_ = 0;
  Instant began_at_;
  Instant progress_at_;
  Instant heard_at_ = kLongAgo;
  Instant served_at_ = kLongAgo;
  Instant wanted_at_ = kLongAgo;
  Duration gap_;  // after which it asks again
};

}  // namespace tidemesh::meeting
