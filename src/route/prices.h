#pragma once

#include "rate/goal.h"
#include "rate/held_price.h"
#include "rate/price.h"
#include "rate/upheaval.h"
#include "route/context.h"
#include "route/relay_pool.h"

namespace tidemesh {

// Works out what rate the relays that this node distributes through could bear, and merges that with what
// its subscribers ask. The result goes up with each subscription, so a source hears once from each gateway
// however large its audience. docs/rates.md tells the whole story.
class Prices {
 public:
  Prices(RouteContext& context, const RelayPool& pool) : context_(context), pool_(pool) {}

  // Call ten times a second. Sets each stream's price and room.
  void review(Instant now);
  // The share of the cameras it wants that this node's upstreams have room for, if any has said.
  std::optional<double> room() const;

 private:
  // Subscribers that cannot use the same relays may meet different bottlenecks.
  enum class Crossing : uint8_t {
    local,   // the relays of one region
    walled,  // only the open ones, for those behind symmetric NATs
    trunk,   // this node's own uplink, by which a stream sets out for all regions
  };
  struct Conditions {
    double headroom;  // how many times its load the crossing could take
    Rate carried;
    bool alone = false;  // this node has no relays there, and speaks only of itself
  };

  void watch_for_news(Instant now);
  bool supply_has_stepped(Instant now) const;
  bool has_news(Instant now, const StreamRoute& stream) const;
  Crossing crossing_of(const Subscriber& subscriber) const;
  std::vector<Peer> sample_of(Crossing crossing) const;

  std::optional<Conditions> conditions_at_relays(Instant now, Crossing crossing) const;
  std::optional<Rate> going_rate() const;
  void lean_on_neighbours();
  void measure_slack();
  double local_goal(Strain strain, Rate carried) const;
  std::optional<Conditions> measure_own_uplink(Instant now);
  std::optional<Rate> price_at(const std::optional<Conditions>& met, const StreamRoute& stream) const;
  std::optional<Rate> price_of(Instant now, StreamRoute& stream) const;

  RouteContext& context_;
  const RelayPool& pool_;
  std::optional<Conditions> local_;
  std::optional<Conditions> walled_;
  std::optional<Conditions> trunk_;

  Upheaval relays_supply_;
  Upheaval own_supply_;
  Duration least_slack_{};
  Instant distributing_since_ = kNever;
  Instant measured_at_ = kLongAgo;
  Instant trunk_since_ = kLongAgo;
  Rate trunk_upload_;
  CarriedRate trunk_carried_;
  HeldPrice trunk_price_;
};

}  // namespace tidemesh
