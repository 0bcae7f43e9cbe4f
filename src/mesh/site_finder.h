#pragma once

#include "mesh/dialer.h"

namespace tidemesh {

// Finds the members that share this node's LAN and its line, and keeps links to them.
//
// The rest of the meeting sees a site at one IPv4 address or in one IPv6 network, so the announcements tell
// who may be in it. That is not enough: a carrier's NAT or a company's VPN puts strangers behind one address
// too. And anybody can announce any address, or overstate how long it
// held a timing. So a member is on the site only once it has quickly returned a token that it could not have
// guessed, from an address that the internet could not reach this node from.
class SiteFinder {
 public:
  SiteFinder(const Directory& directory, Links& links, Dialer& dialer, const OwnAddress& own,
             const Key& secret)
      : directory_(directory), links_(links), dialer_(dialer), own_(own), tokens_(secret) {}

  void member_changed(Instant now, Peer peer);
  void own_address_changed(Instant now);
  void link_changed(Instant now, Peer peer);
  void handle(Instant arrived, Peer peer, const Address& from, const PathReply& reply);
  void forget(Peer peer) { candidates_.erase(peer); }

  void handle_timeout(Instant now);
  Instant next_wake() const { return candidates_.empty() ? kNever : review_at_; }

 private:
  // One that is seen where this node is.
  struct Candidate {
    Instant try_from;
    Duration pause;  // after this try, if it fails
    std::optional<PathCheck> challenge;
    Instant challenged_at = kLongAgo;
  };

  bool is_seen_here(Peer peer) const;
  void challenge(Instant now, Peer peer, Candidate& candidate);

  const Directory& directory_;
  Links& links_;
  Dialer& dialer_;
  const OwnAddress& own_;
  SecretSource tokens_;
  std::optional<Address> seen_at_;
  std::map<Peer, Candidate> candidates_;
  Instant review_at_ = kLongAgo;
};

}  // namespace tidemesh
