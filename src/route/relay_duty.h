#pragma once

#include <map>

#include "route/context.h"

namespace tidemesh {

// This node as a relay for others. All it keeps is each distributor's roster: it knows nothing of
// streams, so there is nothing to hand over or rebuild when it goes.
class RelayDuty {
 public:
  explicit RelayDuty(RouteContext& context) : context_(context) {}

  void handle_roster(Instant now, Peer from, Roster roster);
  void handle_decline(Instant now, Peer from, const Decline& decline);
  void forget(Peer peer);
  // Call ten times a second.
  void review(Instant now);

  struct Work {
    boost::container::small_vector<Peer, 16> to;
    bool beyond_share = false;  // so it must wait for all that is not
  };
  // For each symbol that a distributor wants passed on. It goes once to each seat that is named, if that is
  // on the distributor's roster and has not declined it.
  Work take_work(Instant now, Peer distributor, ByteView seats, size_t packet_bytes);

 private:
  struct Duty {
    explicit Duty(Peer from) : distributor(from) {}

    const Peer distributor;
    Roster roster;
    std::vector<std::optional<Peer>> seats;
    bool worked = false;  // since the last review
    Instant paid_until =
        kLongAgo;  // when its share of the uplink would have carried all that it has asked for
    int reviews_to_doze = 0;
    Instant linked_at = kLongAgo;
    std::vector<uint8_t> reported_ms;
    Instant reported_at = kLongAgo;
    int repeats_left = 0;
  };

  void open_links(Instant now, Duty& duty);
  bool has_room_for_link(Peer seat) const;
  void report(Instant now, Duty& duty);
  void renew_offer(Duty& duty);
  Offer offer() const;

  RouteContext& context_;
  FlatMap<Peer, Duty> duties_;
  // By distributor and seat. They are not kept in a duty, which its distributor can end and begin afresh.
  std::map<std::pair<Peer, Peer>, Instant> declined_until_;
};

}  // namespace tidemesh
