#pragma once

#include "meeting/history/attendee.h"
#include "meeting/votes/count.h"

namespace tidemesh::meeting {

// Who voted how, under the name of that time.
struct ListedBallot {
  Voter voter;
  std::string name{};
  const Entry* certificate = nullptr;  // that vouched for that name
};

// One for each voter, and after it another for a change that came too late. `visits` have the names that
// people gave.
std::vector<ListedBallot> list_ballots(const Log& log, const BallotBox& box, const Poll& poll,
                                       std::span<const Attendee> visits);

// For a close: it fixes that list as it stands, were the vote open.
Outcome draw_outcome(const Log& log, const BallotBox& box, const Poll& poll, std::span<const Attendee> visits,
                     const WritePage& write);

}  // namespace tidemesh::meeting
