#pragma once

#include <deque>

#include "meeting/history/exchange.h"
#include "meeting/keeping/holdings.h"

namespace tidemesh::meeting {

// Proves that this node holds all that was saved before some moment, and passes on others' questions.
//
// The asker draws a nonce, which goes to the keepers' leader by the way that the last block came, or failing
// that to everybody. The leader's signed Head comes back the same way. Those between can only hold it up.
class Inquiry {
 public:
  // For the leader, which answers them.
  struct Asked {
    AskHead ask;
    std::optional<Peer> from;  // none if it is this node's own
  };

  Inquiry(const Log& log, const Holdings& holdings, Mesh& mesh, Outbox& outbox, Exchange& exchange,
          std::function<bool(Peer)> trusts);

  // It asks for as long as this is repeated, until it has a proof as of `since` or later. With `stop`, it
  // also asks that this vote be stopped.
  void want(Instant since, Instant now, EntryId stop = 0) const;
  // This node holds every block that was decided before then, and all that those list.
  Instant proved_as_of() const { return proved_as_of_; }
  // A leader has answered a question of then or later, and what it names has yet to come.
  bool is_fetching(Instant since) const;
  // The link by which the leader is best reached. `leader` is as for pump().
  std::optional<Peer> way_to(Instant now, std::optional<PeerId> leader, std::optional<Peer> but = {}) const;

  // These must come from members who are trusted.
  void handle(Instant now, Peer from, const AskHead& ask);
  void handle(Instant now, std::optional<Peer> from, const Head& head);
  // The latest block has come from that member, by that author.
  void note_block(Peer from, const PeerId& author);
  void forget(Peer peer);

  // Call after anything else. `leader` is another keeper whom this one follows. It gives the questions that
  // have come if `is_leading`, and otherwise passes them on.
  std::vector<Asked> pump(Instant now, bool is_leading, std::optional<PeerId> leader);
  void answer(Instant now, std::span<const Asked> asked);

 private:
  struct Route {
    uint64_t nonce;
    Instant until;
  };
  struct Unproved {
    Head head;
    Instant asked_at;
    std::optional<Peer> from;
    Instant seek_at;
  };

  void ask_if_due(Instant now);
  void pass_on(Instant now, const Asked& asked, std::optional<PeerId> leader);
  bool is_open(Instant now, Peer peer) const;
  void review(Instant now);

  const Log& log_;
  const Holdings& holdings_;
  Mesh& mesh_;
  Outbox& outbox_;
  Exchange& exchange_;
  std::function<bool(Peer)> trusts_;

  // This node's own questions.
  mutable Instant wanted_since_ = kLongAgo;
  mutable Instant wanted_at_ = kLongAgo;
  mutable std::map<EntryId, Instant> stops_wanted_at_;
  std::map<uint64_t, Instant> asked_at_;  // by nonce
  Instant last_asked_at_ = kLongAgo;
  Instant unanswered_since_ = kNever;
  std::deque<Unproved> unproved_;
  Instant proved_as_of_ = kLongAgo;

  // All that it has seen.
  std::vector<Asked> come_;
  std::map<uint64_t, std::optional<Peer>> way_back_;  // by nonce
  std::deque<Route> routes_;                          // the oldest first
  std::map<Peer, Allowance> work_;
  std::optional<Peer> upstream_;
  PeerId last_leader_;
  Allowance spreading_;
};

}  // namespace tidemesh::meeting
