#pragma once

#include <map>
#include <set>

#include "route/context.h"

namespace tidemesh {

// Finds out within a few round trips whether an upstream has failed. A stream falling quiet is only a
// reason to ask: the verdict rests on unanswered probes, so a source that pauses costs nobody a route.
class Watchdog {
 public:
  explicit Watchdog(RouteContext& context) : context_(context) {}

  // Call every few tens of milliseconds.
  void check(Instant now);
  // The peer is linked, and has answered since it was last in doubt.
  bool responsive(Peer peer) const;
  // It also answers about as soon as it used to, as a gateway must.
  bool prompt(Peer peer) const { return responsive(peer) && !slow_.contains(peer); }

  void forget(Peer peer) {
    doubts_.erase(peer);
    slow_.erase(peer);
  }
  // After this node itself was frozen, others' silence means nothing.
  void forget_all() { doubts_.clear(); }

 private:
  struct Doubt {
    Instant since;
    Instant probed_at = kLongAgo;
    int probes = 0;
    bool failed = false;
  };

  void notice_slow_gateways(Instant now);
  void notice_quiet_streams(Instant now);

  RouteContext& context_;
  std::map<Peer, Doubt> doubts_;
  std::set<Peer> slow_;
  Instant all_slow_at_ = kLongAgo;
  std::vector<Peer> gateways_;  // scratch
};

}  // namespace tidemesh
