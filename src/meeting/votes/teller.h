#pragma once

#include "meeting/history/history.h"
#include "meeting/votes/ballot_list.h"
#include "mesh/allowance.h"

namespace tidemesh::meeting {

// Takes the ballots of this node's user and guests, writes them to the history in batches, and keeps the
// results that its clients are shown.
class Teller {
 public:
  // On one question. They come out of the quota of the node that takes them.
  static constexpr size_t kMostBallotsOfOne = 10;

  Teller(const Log& log, const Mesh& mesh, History& history) : log_(log), mesh_(mesh), history_(history) {}

  // The user's. Returns the id of the entry that holds it.
  Result<EntryId> cast(HistoryMoment at, const Action& action);
  // A guest's, which must be authentic. It waits for its batch. One that is here already changes nothing.
  Result<> take(HistoryMoment at, const Entry& ballot, const std::string& name = "");
  // Writes the batches that are due, and counts. Call about ten times a second.
  void tick(HistoryMoment at);
  void flush(HistoryMoment at);
  // For a close. It writes the pages that do not fit that.
  Outcome count_for_close(HistoryMoment at, const Poll& poll, std::span<const Attendee> visits);

  // Those that are open and the last that were closed, the latest first. The counts can be a moment old.
  std::vector<Vote> shown_to(const PeerId& viewer) const;
  // Every vote of the meeting, counted afresh, the first first.
  std::vector<Vote> all_for(const PeerId& viewer) const;
  uint64_t batches_written() const { return batches_written_; }
  uint64_t changes() const { return changes_; }

 private:
  struct Waiting {
    Ballots::Cast cast;
    Date taken = 0;
    std::string name{};
  };

  Vote with_own(Vote vote, const Poll& poll, const PeerId& viewer) const;
  Result<EntryId> cast(HistoryMoment at, EntryId question, uint8_t choice);
  void cast_again_if_outdone(HistoryMoment at);
  Vote result_of(const Poll& poll) const;
  void recount(Instant now);

  const Log& log_;
  const Mesh& mesh_;
  History& history_;
  std::map<std::pair<EntryId, PeerId>, Waiting> waiting_;  // by question and voter
  std::map<EntryId, Ballot> last_cast_;                    // by the user in this run, by question
  Instant flush_at_ = kNever;
  Allowance writing_;
  uint64_t batches_written_ = 0;
  std::vector<Vote> shown_;
  uint64_t counted_ = 0;  // the sum of the versions of all that those rest on
  uint64_t orders_counted_ = 0;
  Instant recount_at_ = kLongAgo;
  uint64_t changes_ = 0;
};

}  // namespace tidemesh::meeting
