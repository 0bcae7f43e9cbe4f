#pragma once

#include "route/context.h"

namespace tidemesh {

// This node as a relay for others. All it keeps is each distributor's roster: it knows nothing of
// streams, so there is nothing to hand over or rebuild when it goes.
class RelayDuty {
 public:
  explicit RelayDuty(RouteContext& context) : context_(context) {}

  void handle_roster(Instant now, Peer from, Roster roster);
  void forget(Peer peer);
  // Call ten times a second.
  void review(Instant now);

  // Who sits where on a distributor's roster; nobody, if this node has none from it.
  std::span<const std::optional<Peer>> seats(Peer distributor) const;

 private:
  struct Duty {
    explicit Duty(Peer from) : distributor(from) {}

    const Peer distributor;
    Roster roster;
    std::vector<std::optional<Peer>> seats;
    Instant renewed_at;
    Instant linked_at = kLongAgo;
    std::vector<uint8_t> reported_ms;
    Instant reported_at = kLongAgo;
    int repeats_left = 0;
  };

  void open_links(Instant now, Duty& duty);
  void report(Instant now, Duty& duty);
  Offer offer() const;

  RouteContext& context_;
  FlatMap<Peer, Duty> duties_;
};

}  // namespace tidemesh
