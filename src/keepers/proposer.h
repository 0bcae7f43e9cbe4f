#pragma once

#include <set>

#include "base/time.h"
#include "keepers/chain.h"
#include "keepers/messages.h"

namespace tidemesh::keepers {

// Paxos's proposer. One phase 1 serves for all later blocks, until the keepers change, and one block at a
// time is in phase 2. Any number may run at once: time decides only when a request is sent again.
//
// A block lists only entries that a majority has said to be on its disks, in answer to an offer. Were that a
// condition of accepting it, a block in doubt could never be decided again by keepers who may not read those.
class Proposer {
 public:
  Proposer(const Chain& chain, RunTag run) : chain_(chain), number_{0, run} {}

  // Begins phase 1, with a number above that one. There must be a block.
  void prepare(Instant now, ProposalNumber above);
  void stop() { phase_ = Phase::idle; }
  bool is_idle() const { return phase_ == Phase::idle; }
  // A majority has promised, and no block that may have been decided is unknown here.
  bool is_leading() const { return phase_ == Phase::leading; }
  Instant prepared_at() const { return prepared_at_; }

  void handle(const PeerId& from, const Response& response);
  // Call whenever the chain may have changed. It stops if another has decided a block, or the keepers have
  // changed.
  void follow_chain();

  bool can_propose() const { return is_leading() && !proposal_; }
  // Has the keepers fetch those entries, until the next offer or proposal.
  void offer(std::vector<Id> ids);
  std::span<const Id> offered() const { return is_leading() ? offered_ : std::span<const Id>{}; }
  // The keepers who have said that all of those are on their disks.
  Mask holders_of(std::span<const Id> ids) const;
  // It fills in the block's number, its predecessor, its holders, and the offered ids that a majority holds.
  void propose(Block block);
  bool can_list(Id id) const { return is_majority(*tip_->keepers, holders_of({&id, 1})); }
  // In phase 2, or null.
  const Block* proposal() const { return proposal_ && !is_idle() ? &*proposal_ : nullptr; }
  // The host adds it to the chain, and tells everybody.
  std::optional<Block> take_decided();

  // For a read. Once it is confirmed, the chain here has every block that was decided before this call.
  uint64_t begin_read();
  bool is_confirmed(uint64_t read) const;

  struct Ask {
    PeerId to;
    Request request;
  };
  std::vector<Ask> take_requests(Instant now);

 private:
  enum class Phase : uint8_t { idle, preparing, recovering, leading };
  // What one keeper has answered under the present number.
  struct Follower {
    bool has_promised = false;
    uint64_t sequence = 0;
    uint64_t accepted_place = 0;
    uint64_t sent = 0;  // the sequence that it was last sent
    Instant sent_at = kLongAgo;
    Duration gap{};
    std::set<Id> held{};
  };

  bool has_majority(const auto& that) const;
  void take_promise(Follower& follower, const Response& response);

  const Chain& chain_;
  ProposalNumber number_;
  Phase phase_ = Phase::idle;
  Instant prepared_at_ = kLongAgo;
  const Chain::Link* tip_ = nullptr;  // after which it proposes
  std::map<PeerId, Follower> followers_;
  std::vector<Id> offered_;
  std::optional<Block> proposal_;
  ProposalNumber recovered_;  // under which that was accepted, in phase 1
  bool is_told_ = false;      // that it is decided
  uint64_t highest_round_ = 0;
  uint64_t sequence_ = 0;  // goes up whenever there is something new to ask
};

}  // namespace tidemesh::keepers
