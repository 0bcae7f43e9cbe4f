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

  // For each symbol that a distributor wants passed on. Returns who sits where on its roster; nobody, if this
  // node has none from it.
  std::span<const std::optional<Peer>> take_work(Peer distributor);

 private:
  struct Duty {
    explicit Duty(Peer from) : distributor(from) {}

    const Peer distributor;
    Roster roster;
    std::vector<std::optional<Peer>> seats;
    bool worked = false;  // since the last review
    int reviews_to_doze = 0;
    Instant linked_at = kLongAgo;
    std::vector<uint8_t> reported_ms;
    Instant reported_at = kLongAgo;
    int repeats_left = 0;
  };

  void open_links(Instant now, Duty& duty);
  void report(Instant now, Duty& duty);
  void renew_offer(Duty& duty);
  Offer offer() const;

  RouteContext& context_;
  FlatMap<Peer, Duty> duties_;
};

}  // namespace tidemesh
