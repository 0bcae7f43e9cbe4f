#pragma once

#include "mesh/dialer.h"

namespace tidemesh {

// Finds the members that share this node's LAN and its line, and keeps links to them.
//
// The rest of the meeting sees a site at one IPv4 address or in one IPv6 network, so the announcements tell
// who may be in it. That is not enough: a carrier's NAT or a company's VPN puts strangers behind one address
// too. A member is on the site only once a link to it has proved short.
class SiteFinder {
 public:
  SiteFinder(const Directory& directory, Links& links, Dialer& dialer, const OwnAddress& own)
      : directory_(directory), links_(links), dialer_(dialer), own_(own) {}

  void member_changed(Instant now, Peer peer);
  void own_address_changed(Instant now);
  void forget(Peer peer) { candidates_.erase(peer); }

  void handle_timeout(Instant now);
  Instant next_wake() const { return candidates_.empty() ? kNever : review_at_; }

 private:
  // One that is seen where this node is.
  struct Candidate {
    Instant try_from;
    Duration pause;  // after this try, if it fails
  };

  bool is_seen_here(Peer peer) const;

  const Directory& directory_;
  Links& links_;
  Dialer& dialer_;
  const OwnAddress& own_;
  std::optional<Address> seen_at_;
  std::map<Peer, Candidate> candidates_;
  Instant review_at_ = kLongAgo;
};

}  // namespace tidemesh
