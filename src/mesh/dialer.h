#pragma once

#include "governor/governor.h"
#include "mesh/handshakes.h"
#include "mesh/reachability.h"

namespace tidemesh {

// Keeps knocking at every member whose link is wanted and is not up, and starts a handshake when one answers.
class Dialer {
 public:
  Dialer(const Directory& directory, Links& links, Knocker& knocker, Handshakes& handshakes,
         const Reachability& reachability, Governor& governor)
      : directory_(directory),
        links_(links),
        knocker_(knocker),
        handshakes_(handshakes),
        reachability_(reachability),
        governor_(governor) {}

  void want(Instant now, Peer peer, std::optional<Peer> via = std::nullopt, Cause cause = Cause::dial);
  void want_loosely(Instant now, Peer peer, Peer via);
  void want_partner(Instant now, Peer peer);
  bool could_link(Peer peer) const {
    return reaches_allow_link(reachability_.reach(), directory_.reach(peer));
  }

  void link_changed(Instant now, Peer peer);
  void member_changed(Instant now, Peer peer);
  void forget(Peer peer) { dials_.erase(peer); }
  void handle(Instant now, Peer peer, const Address& from, const Answer& answer);

  void handle_timeout(Instant now);
  Instant next_wake() const { return next_wake_; }

 private:
  struct Dial {
    Instant since;
    Instant knock_at;
    Instant hello_again_at = kLongAgo;
    Address hello_to;
    std::optional<Peer> via;
    uint32_t rounds = 0;
    uint32_t hellos = 0;
  };

  void dial(Instant now, Peer peer, std::optional<Peer> via, Cause cause);
  void begin(Instant now, Peer peer, std::optional<Peer> via, Grant grant);
  void knock(Instant now, Peer peer, Dial& dial);
  void hurry(Instant now, Dial& dial);

  const Directory& directory_;
  Links& links_;
  Knocker& knocker_;
  Handshakes& handshakes_;
  const Reachability& reachability_;
  Governor& governor_;
  std::map<Peer, Dial> dials_;
  Instant next_wake_ = kNever;
  Instant hurried_all_at_ = kLongAgo;
};

}  // namespace tidemesh
