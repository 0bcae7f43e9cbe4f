#pragma once

#include "meeting/meeting.h"

namespace tidemesh::meeting {

// A close is final, so it first waits for every ballot that a node within reach had taken when the chair
// asked.
class CloseWait {
 public:
  // Fails if that chair cannot close that vote.
  static Result<CloseWait> begin(Instant now, const Meeting& meeting, const PeerId& chair, Action close);
  // Nothing while it waits. Then the action to carry out, which says who is out of reach.
  std::optional<Result<Action>> poll(Instant now, const Meeting& meeting) const;

 private:
  CloseWait(Instant now, Action close) : asked_at_(now), close_(std::move(close)) {}

  Instant asked_at_;
  Action close_;
};

// As in "Ada, Bo and 3 more".
std::string list_in_words(const OutOfReach& nodes);

}  // namespace tidemesh::meeting
