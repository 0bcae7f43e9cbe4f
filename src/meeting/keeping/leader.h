#pragma once

#include "keepers/replica.h"
#include "meeting/keeping/inquiry.h"
#include "meeting/keeping/recruiter.h"

namespace tidemesh::meeting {

// What a keeper does while its proposer leads: it fills the next block, and sees readers' questions through.
class Leader {
 public:
  struct Hooks {
    std::function<bool(const PeerId&)> may_close;
    // Whether that keeper is given that entry.
    std::function<bool(const PeerId&, EntryId)> may_read;
  };
  Leader(const Log& log, Holdings& holdings, const Mesh& mesh, keepers::Replica& replica,
         Recruiter& recruiter, Hooks hooks)
      : log_(log),
        holdings_(holdings),
        mesh_(mesh),
        replica_(replica),
        recruiter_(recruiter),
        hooks_(std::move(hooks)) {}

  // Each of these two returns whether it has given the proposer something to send.
  bool take_on(Instant now, std::vector<Inquiry::Asked> asked);
  bool propose_if_due(Instant now, Rate pace, Date today);
  // For these the chain's tip is now the answer.
  std::vector<Inquiry::Asked> take_answerable(Instant now);
  // Call about ten times a second. It gives those to poll now.
  std::vector<Peer> tick(Instant now, Date today);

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
  keepers::Mask present(Instant now) const;
  keepers::Mask barred_from(EntryId id) const;
  Holdings::CanSave can_save(Instant now) const;
  bool is_taking_stock() const;
  bool offer_if_due(Instant now, Rate pace);
  bool offer_again_if_due(Instant now);
  int holders_wanted(Instant now) const;
  bool has_enough_holders(Instant now) const;

  const Log& log_;
  Holdings& holdings_;
  const Mesh& mesh_;
  keepers::Replica& replica_;
  Recruiter& recruiter_;
  Hooks hooks_;

  std::vector<Inquiry::Asked> waiting_;  // for the next round
  std::deque<Read> reads_;
  std::set<EntryId> stops_;
  // What the next block lists beside the entries that are on offer.
  struct Offer {
    Instant since;
    std::vector<EntryId> stops{};
    bool is_again = false;  // they are saved, and are listed again only with more holders
  };
  std::optional<Offer> offer_;
  Instant offered_again_at_ = kLongAgo;
  Allowance proposing_;
  Instant looked_at_ = kLongAgo;  // at who is present
};

}  // namespace tidemesh::meeting
