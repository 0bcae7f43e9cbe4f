#pragma once

#include "meeting/votes/ballot_box.h"
#include "meeting/votes/polls.h"
#include "meeting/votes/vote.h"

// Which ballots count. It rests on the entries alone, so all who have the same get the same result.
namespace tidemesh::meeting {

// What has become of one person's vote.
struct Voter {
  enum class Fate : uint8_t { counted, late, struck };
  PeerId id;
  BallotBox::Paper paper;
  Fate fate = Fate::counted;
};

// Nothing unless it has cast a ballot for one of the choices.
std::optional<Voter> voter_of(const Log& log, const Poll& poll, const PeerId& id,
                              std::span<const BallotBox::Paper> papers);
Vote count_vote(const Log& log, const BallotBox& box, const Poll& poll);

}  // namespace tidemesh::meeting
