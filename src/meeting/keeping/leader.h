#pragma once

#include "keepers/replica.h"
#include "meeting/keeping/inquiry.h"
#include "meeting/keeping/recruiter.h"

namespace tidemesh::meeting {

// What a keeper does while its proposer leads: it fills the next block, and sees readers' questions through.
class Leader {
 public:
  using MayClose = std::function<bool(const PeerId&)>;
  Leader(const Log& log, const Holdings& holdings, const Mesh& mesh, keepers::Replica& replica,
         Recruiter& recruiter, MayClose may_close)
      : log_(log),
        holdings_(holdings),
        mesh_(mesh),
        replica_(replica),
        recruiter_(recruiter),
        may_close_(std::move(may_close)) {}

  // Each of these two returns whether it has given the proposer something to send.
  bool take_on(Instant now, std::vector<Inquiry::Asked> asked);
  bool propose_if_due(Instant now, Rate pace, Date today);
  // For these the chain's tip is now the answer.
  std::vector<Inquiry::Asked> take_answerable(Instant now);
  // Those to poll now.
  std::vector<Peer> take_prospects(Instant now, Date today);

 private:
  // Questions that share one round among the keepers.
  struct Read {
    std::vector<Inquiry::Asked> asked;
    Instant since;
    uint64_t ticket = 0;
    uint64_t listed_by = 0;  // the block that will list what this node held when they came
  };

  std::vector<keepers::Candidate> candidates(Instant now, Date today) const;
  keepers::Block draft_keepers(Instant now, Date today) const;
  void note_stop(const StopRequest& stop);

  const Log& log_;
  const Holdings& holdings_;
  const Mesh& mesh_;
  keepers::Replica& replica_;
  Recruiter& recruiter_;
  MayClose may_close_;

  std::vector<Inquiry::Asked> waiting_;  // for the next round
  std::deque<Read> reads_;
  std::set<EntryId> stops_;
  Allowance proposing_;
  Instant looked_at_ = kLongAgo;  // at who is present
};

}  // namespace tidemesh::meeting
