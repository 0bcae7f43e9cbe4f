#pragma once

#include <array>

#include "base/flat_map.h"
#include "base/peer.h"
#include "governor/health_report.h"
#include "governor/lag.h"
#include "governor/local_health.h"

namespace tidemesh {

// The one table of how this node's neighbours keep up, from the reports of relays and gateways. Each is
// compared with the others, so a queue on one member's line or machine sends its work elsewhere, and a queue
// that all share moves nothing. One that has not reported is taken to be well.
class PeerHealth {
 public:
  // Call every few tens of milliseconds, with the queue that is on nearly all of this node's links, and so is
  // its own, and with the one that is on most of them.
  void observe(Instant now, Duration own_queue, Duration common_queue, const LocalHealth& local);
  void hear(Instant now, Peer peer, const HealthReport& report) { rows_.obtain(peer) = {peer, report, now}; }
  void forget(Peer peer);

  const HealthReport& own() const { return own_; }
  HealthReport of(Peer peer) const;
  // Of the neighbour in the middle: see LocalHealth.
  double usual_strain() const { return usual_.strain; }
  double usual_thrift() const;

  // From 0 to 1: how far it is a *straggler*, whose line or machine is full while the others' are not.
  double level(Peer peer) const { return level_of(of(peer)); }
  double own_level() const { return level_of({lasting_.own, own_.strain}); }
  // From 0 to 1: it straggles, or stalls more than the others. Only the choice of relays goes by stalls,
  // since that changes no route. Gateways that handed over for them gained nothing.
  double unfitness_to_relay(Peer peer) const;
  // This node stalls more than the others. Its misses are then no reason to buy spares or to move.
  bool stalls() const;
  // From 0 to 1: the prompter members here have nothing like the queue that most of this node's links have.
  double others_are_prompt() const { return level_of({lasting_.common}); }

 private:
  struct Row {
    Peer peer{};
    HealthReport report;
    Instant at;
  };
  struct Lags {
    Duration own{};
    Duration common{};
  };

  void compare(Instant now);
  double level_of(const HealthReport& report) const;
  double level_of_tail(double tail) const;

  HealthReport own_;
  Lag own_lag_;
  Lag common_lag_;
  Instant observed_at_ = kLongAgo;
  Instant compared_at_ = kLongAgo;
  FlatMap<Peer, Row> rows_;
  HealthReport usual_;
  // Over the time that others' reports take to come, or this node would be alone at the start of any shock.
  std::array<Lags, 8> recent_{};
  Lags lasting_;  // the least of those
};

}  // namespace tidemesh
