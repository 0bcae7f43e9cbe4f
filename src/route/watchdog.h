#pragma once

#include <map>

#include "route/context.h"

namespace tidemesh {

// Gathers the FailureDetector's evidence about upstreams. A stream falling quiet is only a reason to ask, so
// a source that pauses costs nobody a route. The verdict rests on probes that go unanswered, or on frames
// that the upstream says it has and that do not come.
class Watchdog {
 public:
  explicit Watchdog(RouteContext& context) : context_(context) {}

  // Call every few tens of milliseconds, and at next_wake().
  void check(Instant now);
  Instant next_wake() const { return wake_; }
  // Call with each of an upstream's Feeds.
  void audit(Instant now, StreamRoute& stream, Upstream& upstream);
  // Whether to ask the upstream what it has, because frames should have come and it still answers.
  bool wants_account(Instant now, const StreamRoute& stream, const Upstream& upstream) const;

  // The peer is linked, and has answered since it was last in doubt.
  bool responsive(Peer peer) const;
  // Nor is it marked as unfit for that.
  bool may_be(PeerRole role, Peer peer, StreamId stream = {}) const {
    return responsive(peer) && context_.peer_health().allows(peer, role, stream);
  }

  void forget(Peer peer) { doubts_.erase(peer); }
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
    Instant failed_at = kNever;
    bool reported = false;  // to the mesh, as lost

    bool failed() const { return failed_at != kNever; }
  };

  void notice_slow_gateways(Instant now);
  void notice_quiet_streams(Instant now);
  void notice_troubled_anchors(Instant now);
  void doubt(Instant now, Peer peer);
  Instant pursue(Instant now, Peer peer, Doubt& doubt);
  Instant quiet_from(const StreamRoute& stream, const Upstream& upstream) const;
  Duration time_for_stalls(Peer peer) const;
  Instant last_delivery_by(Peer peer) const;
  bool has_witness(Instant since) const;
  void doubt_standbys(Instant now, Peer peer);
  void call_witnesses(Instant now);

  RouteContext& context_;
  std::map<Peer, Doubt> doubts_;
  Instant checked_at_ = kLongAgo;
  Instant anchors_checked_at_ = kLongAgo;
  Instant witnesses_called_at_ = kLongAgo;
  Duration allowance_{};  // as of the latest check
  Instant wake_ = kNever;
  Instant all_slow_at_ = kLongAgo;
  std::vector<Peer> gateways_;  // scratch
};

}  // namespace tidemesh
