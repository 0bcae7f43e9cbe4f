#pragma once

#include "meeting/meeting.h"

namespace tidemesh::meeting {

// A close is final. So the keepers first stop the vote, after which no ballot is confirmed, and the close
// counts all that they had saved. Before that it gives the ballots that are on their way a moment.
class CloseWait {
 public:
  // Fails if that chair cannot close that vote.
  static Result<CloseWait> begin(Instant now, const Meeting& meeting, const PeerId& chair, Action close);
  // Nothing while it waits. Then the action to carry out, which says who is out of reach.
  std::optional<Result<Action>> poll(Instant now, const Meeting& meeting);

 private:
  CloseWait(Instant now, EntryId question, Action close)
      : asked_at_(now), question_(question), close_(std::move(close)) {}

  bool awaits_ballots(Instant now, const Meeting& meeting);
  Result<Action> close_without_keepers(const Verdict& verdict) const;

  Instant asked_at_;
  EntryId question_;
  Action close_;
  uint64_t batches_ = 0;  // as last seen
  Instant batch_came_at_ = asked_at_;
  Instant stop_asked_at_ = kNever;
};

// As in "Ada, Bo and 3 more".
std::string list_in_words(const OutOfReach& nodes);

}  // namespace tidemesh::meeting
