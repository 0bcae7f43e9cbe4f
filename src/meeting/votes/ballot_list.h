#pragma once

#include "meeting/history/attendee.h"
#include "meeting/votes/count.h"

namespace tidemesh::meeting {

// Who voted how, under the name of that time.
struct ListedBallot {
  Voter voter;
  std::string name{};
  bool is_vouched = false;
};

// `visits` have the names that people gave.
std::vector<ListedBallot> list_ballots(const Log& log, const BallotBox& box, const Poll& poll,
                                       std::span<const Attendee> visits);

}  // namespace tidemesh::meeting
