#pragma once

#include <array>

#include "base/flat_map.h"
#include "base/peer.h"
#include "governor/lag.h"
#include "governor/strain.h"

namespace tidemesh {

// The one table of how this node's neighbours keep up. Relays and gateways report their lag and their strain,
// and a *straggler* is one that is late while others here are not. So a queue on one member's line or machine
// sends its work elsewhere, and a queue that all share moves nothing.
class PeerHealth {
 public:
  // Call every few tens of milliseconds, with the queue that is on nearly all of this node's links, and so is
  // its own, and with the one that is on most of them.
  void observe(Instant now, Duration own_queue, Duration common_queue, double strain);
  void hear(Instant now, Peer peer, Duration lag, double strain) {
    reports_.obtain(peer) = {peer, lag, now, strain};
  }
  void forget(Peer peer);

  // Of the neighbour in the middle: see LocalHealth.
  double usual_strain() const { return usual_strain_; }
  double usual_thrift() const;
  // To report to others.
  Duration own_lag() const { return own_.value(); }
  // From 0, for one that is about as prompt as the others or has not said, to 1.
  double level(Peer peer) const;
  double own_level() const { return std::max(level_at(lasting_.own), level_of_strain(strain_)); }
  // From 0 to 1: the prompter members here have nothing like the queue that most of this node's links have.
  double others_are_prompt() const { return level_at(lasting_.common); }

 private:
  struct Report {
    Peer peer{};
    Duration lag{};
    Instant at;
    double strain = 0;
  };
  struct Lags {
    Duration own{};
    Duration common{};
  };

  void compare(Instant now);
  double level_at(Duration lag) const;

  double level_of_strain(double strain) const;

  double strain_ = 0;
  double usual_strain_ = 0;
  Lag own_;
  Lag common_;
  Instant observed_at_ = kLongAgo;
  Instant compared_at_ = kLongAgo;
  FlatMap<Peer, Report> reports_;
  Duration usual_{};
  // Over the time that others' reports take to come, or this node would be alone at the start of any shock.
  std::array<Lags, 8> recent_{};
  Lags lasting_;  // the least of those
};

}  // namespace tidemesh
