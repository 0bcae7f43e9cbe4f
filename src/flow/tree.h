#pragma once

#include <cmath>

#include "base/random.h"
#include "flow/lineup.h"
#include "route/relay_pool.h"

namespace tidemesh::flow {

// Who passes a gateway's flow to whom. A viewer is a child of the gateway or of one relay, which is itself a
// viewer and a child of the gateway. A viewer that has no place is sent its symbols as if there were no flow.
//
// Each place has a cost in milliseconds: its detour, and a toll that rises steeply with its parent's load.
// A few viewers at a time move to cheaper ones, so the tree is steady while nothing changes.
class Tree {
 public:
  struct Place {
    explicit Place(Peer viewer) : peer(viewer) {}

    const Peer peer;
    bool placed = false;
    std::optional<Peer> relay;  // its parent, unless that is the gateway
    size_t seats = 0;           // how many children it has

    double urgency = 1;
    double seats_reported = 0;  // as far as its smoothed reports of load can show them yet
    Instant seated_at = kLongAgo;
    Instant out_until = kLongAgo;
    double complaints = 0;                            // its recent requests by frame, less what is usual
    std::vector<std::pair<Peer, Instant>> failed_by;  // the relays that it has left for that, and when
  };

  Tree(const FlatMap<Peer, Relay>& relays, uint64_t seed) : relays_(relays), seed_(seed), random_(seed) {}

  // These return whether any place has changed.
  // Call ten times a second. `own` is the gateway's uplink.
  bool review(Instant now, const Lineup& lineup, const Offer& own);
  // Takes the children from relays that have failed. Call as often as relays are reviewed.
  bool drop_failed();
  // The viewer has had to ask the gateway for a frame that went by the flow.
  bool handle_complaint(Instant now, Peer viewer);
  bool forget(Peer peer);

  const FlatMap<Peer, Place>& places() const { return places_; }

 private:
  struct Choice {
    Place* relay = nullptr;  // null for the gateway
    double cost_ms = HUGE_VAL;
    double load = 0;  // of that parent, with the viewer
  };

  bool follow(const Lineup& lineup);
  double own_load(int more_children) const;
  Choice direct(const Place& viewer) const;
  Choice through(const Place& viewer, Place& relay) const;
  Choice present(const Place& viewer) const;
  Choice cheapest(Instant now, const Place& viewer) const;
  bool is_shunned(const Place& viewer, Peer relay) const;
  void put(Instant now, Place& viewer, Place* relay);
  void take_out(Place& viewer);

  const FlatMap<Peer, Relay>& relays_;
  const uint64_t seed_;
  Random random_;
  FlatMap<Peer, Place> places_;
  Rate rate_;  // of one copy, on the link
  Offer own_;
  size_t children_ = 0;  // of the gateway
  double children_reported_ = 0;
};

}  // namespace tidemesh::flow
