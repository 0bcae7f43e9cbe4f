#pragma once

#include <map>
#include <set>

#include "route/context.h"
#include "route/patience.h"

namespace tidemesh {

// Finds out within a few round trips whether an upstream has failed. A stream falling quiet is only a
// reason to ask: the verdict rests on unanswered probes, so a source that pauses costs nobody a route.
class Watchdog {
 public:
  explicit Watchdog(RouteContext& context) : context_(context) {}

  // Call every few tens of milliseconds, and at next_wake().
  void check(Instant now);
  Instant next_wake() const { return wake_; }
  // The peer is linked, and has answered since it was last in doubt.
  bool responsive(Peer peer) const;
  // It also answers about as soon as it used to, as a gateway must.
  bool prompt(Peer peer) const { return responsive(peer) && !slow_.contains(peer); }

  void forget(Peer peer) {
    doubts_.erase(peer);
    slow_.erase(peer);
  }
  // After this node itself was frozen, others' silence means nothing.
  void forget_all() {
    doubts_.clear();
    wake_ = kNever;
  }

 private:
  struct Doubt {
    Instant since;
    Instant probed_at = kLongAgo;
    int probes = 0;
    Instant stirred_at = kLongAgo;  // when anything last came from this upstream, or through its relays
    int probes_since_stirred = 0;
    bool failed = false;
    bool reported = false;  // to the mesh, as lost
    Instant judged_at = kLongAgo;
  };

  void notice_slow_gateways(Instant now);
  void notice_quiet_streams(Instant now);
  void notice_troubled_anchors(Instant now);
  void notice_stirrings(Instant now);
  Instant pursue(Instant now, Peer peer, Doubt& doubt);

  RouteContext& context_;
  std::map<Peer, Doubt> doubts_;
  Instant checked_at_ = kLongAgo;
  Instant anchors_checked_at_ = kLongAgo;
  Patience patience_;
  Duration extra_wait_{};  // as of the latest check
  Instant wake_ = kNever;
  std::set<Peer> slow_;
  Instant all_slow_at_ = kLongAgo;
  std::vector<Peer> gateways_;  // scratch
};

}  // namespace tidemesh
