#pragma once

#include "meeting/votes/polls.h"
#include "meeting/votes/tally.h"
#include "meeting/votes/vote.h"

// Which ballots count. Once a vote is closed, they are those that the close names. No clock and no later
// order has a say, but for a removal that hides.
namespace tidemesh::meeting {

// What has become of one person's vote.
struct Voter {
  enum class Fate : uint8_t { counted, late, struck, unknown };
  PeerId id;
  BallotBox::Paper paper;
  Fate fate = Fate::counted;
  std::optional<uint64_t> mark{};           // that the close has given it
  std::optional<BallotBox::Paper> later{};  // a change that the close does not name
};

// It points into the log and the box.
class Count {
 public:
  Count(const Log& log, const BallotBox& box, const Poll& poll);

  // Nothing unless it has cast a ballot for one of the choices.
  std::optional<Voter> voter(const PeerId& id) const { return judge(id, box_.papers_of(poll_.id(), id)); }
  Vote result() const;

 private:
  std::optional<Voter> judge(const PeerId& id, std::span<const BallotBox::Paper> papers) const;
  Voter judge(const PeerId& id, const BallotBox::Paper& paper) const;

  const Log& log_;
  const BallotBox& box_;
  const Poll& poll_;
  std::optional<TallyReader> tally_;
};

}  // namespace tidemesh::meeting
