#pragma once

#include "keepers/acceptor.h"
#include "keepers/proposer.h"

namespace tidemesh::keepers {

// One node's part among the keepers: its acceptor, its proposer, and when that should run. Most of the time
// one proposer runs, the leader's. That is for progress alone.
//
// A value with no clock, socket or disk. Its host carries requests and responses, saves the pledge, fills
// the blocks, and spreads those that are decided.
class Replica {
 public:
  // A keeper that has not answered for so long is away. Three heartbeats.
  static constexpr Duration kSilence = 3s;

  struct Hooks {
    Acceptor::Disk disk;
    // Whether requests can be expected to reach that other node.
    std::function<bool(const PeerId&)> is_in_touch;
  };
  Replica(const Chain& chain, const PeerId& self, RunTag run, Pledge saved, Hooks hooks)
      : chain_(chain),
        self_(self),
        is_in_touch_(std::move(hooks.is_in_touch)),
        acceptor_(chain, std::move(saved), std::move(hooks.disk)),
        proposer_(chain, run) {}

  void handle(Instant now, const PeerId& from, const Request& request);
  void handle(Instant now, const PeerId& from, const Response& response);
  // It goes on voting, and leads only until a block says that it is away.
  void leave() { is_leaving_ = true; }

  struct Output {
    std::vector<Proposer::Ask> requests;
    std::vector<Acceptor::Answer> answers;
  };
  // Call after any change, and about ten times a second.
  Output advance(Instant now);

  bool is_self(const Keeper& keeper) const {
    return keeper.id == self_ && keeper.disk == acceptor_.pledge().disk;
  }
  bool is_keeper() const;
  // By the last block.
  bool is_marked_present(const PeerId& id) const;
  // That node has lately answered, and is no longer that keeper.
  bool has_other_disk(const Keeper& keeper) const {
    return heard_.contains(keeper.id) && heard_.at(keeper.id).disk != keeper.disk;
  }
  // For the leader: it answers, and is not leaving.
  bool is_present(Instant now, const Keeper& keeper) const;
  // The other node whose requests it has lately followed, if any.
  std::optional<PeerId> leader(Instant now) const;

  Acceptor& acceptor() { return acceptor_; }
  const Acceptor& acceptor() const { return acceptor_; }
  Proposer& proposer() { return proposer_; }
  const Proposer& proposer() const { return proposer_; }

 private:
  struct Heard {
    Instant at = kLongAgo;
    uint64_t disk = 0;
    bool is_leaving = false;
  };

  bool has_answered(Instant now, const Keeper& keeper) const;
  void elect(Instant now);

  const Chain& chain_;
  PeerId self_;
  std::function<bool(const PeerId&)> is_in_touch_;
  Acceptor acceptor_;
  Proposer proposer_;
  bool is_leaving_ = false;
  std::map<PeerId, Heard> heard_;  // from the keepers, as a proposer
  PeerId followed_;
  Instant followed_at_ = kLongAgo;
  uint64_t followed_from_ = 0;  // the length of its chain then
  Instant leaderless_since_ = kNever;
  const Keepers* led_ = nullptr;  // those among whom it last led
};

}  // namespace tidemesh::keepers
