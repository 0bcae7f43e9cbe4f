#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "base/status.h"
#include "governor/grant.h"
#include "governor/local_health.h"
#include "governor/peer_health.h"

namespace tidemesh {

// Many parts of a node notice trouble, and each has a remedy that makes work for others. This is the one
// place that lets them act. It counts each answer by cause, and grants less as lateness spreads.
// docs/overload.md has the budgets.
class Governor {
 public:
  explicit Governor(Counters& counters) : counters_(counters) {}

  // Call every few tens of milliseconds: see Lateness::observe.
  void observe(Instant now, std::vector<Duration> queues, Duration datagram_takes);
  LocalHealth& health() { return health_; }
  const LocalHealth& health() const { return health_; }
  PeerHealth& peer_health() { return peers_; }
  // Budgets for routes grow with the streams that the node takes. Announcements cost more in a large meeting.
  void set_scale(size_t streams, size_t members) {
    streams_ = streams;
    members_ = members;
  }

  // Ask when the work is ready to be done, and ask again later if refused. What only makes things better is
  // paid for from an account of its own if it is for speech, and lateness takes nothing from that.
  std::optional<Grant> ask(Instant now, Cause cause, Track track = Track::video);
  // What was granted has been done, and has not helped. The more of it is so, the less is granted.
  void was_in_vain(Cause cause, Track track = Track::video) { ++account_for(cause, track).in_vain; }
  // How many times its usual price a spare symbol costs, for a subscriber with this loss weight. A price
  // takes away the spares that are worth least.
  double surcharge_on_spares(double loss_weight) const;

  // From 0, while all is well, to 1, while most of this node's links are late together.
  double lateness() const { return std::max(health_.links().level(), health_.thrift()); }
  // The same, as far as the members that would do the work of a remedy say that they are late too. A download
  // on this node's own line does not count.
  double shared_lateness() const {
    return std::max(health_.links().level() * (1 - peers_.others_are_prompt()), health_.thrift());
  }
  // From 0 to 1: a bottleneck that others share has been full, and has had little room ever since.
  double pressure() const { return health_.links().pressure() * (1 - peers_.others_are_prompt()); }
  // From 0 to 1: work that can wait should do so, because all are late or would be with a little more.
  double scarcity() const;
  // The part of each round trip that most neighbours share, and that is therefore the fault of none.
  Duration shared_queue() const { return health_.links().queue(); }
  // Whether a missed frame is likelier to have been held up in that queue than to have been lost.
  bool queue_explains_misses() const;

 private:
  struct Budget {
    double per_second;
    double burst;
    double share_when_late;  // of both
  };
  struct Account {
    Instant full_at = kLongAgo;       // when it will have its whole burst again
    double granted = 0, in_vain = 0;  // both fade
  };

  Budget budget_for(Cause cause) const;
  Account& account_for(Cause cause, Track track);

  Counters& counters_;
  PeerHealth peers_;
  LocalHealth health_;
  size_t streams_ = 0;
  size_t members_ = 0;
  Instant observed_at_ = kLongAgo;
  std::array<Account, kCauses + 1> accounts_;  // the last is speech's
};

}  // namespace tidemesh
