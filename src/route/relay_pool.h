#pragma once

#include <map>

#include "base/prefetch.h"
#include "control/fair_rate.h"
#include "route/context.h"

namespace tidemesh {

// A peer that passes symbols on for this node, as this node sees it.
class Relay {
 public:
  explicit Relay(Peer relay) : peer(relay) {}

  // Through this relay to a subscriber, in milliseconds, queues aside. None if it cannot get there.
  std::optional<float> path_ms(Peer subscriber) const {
    const uint8_t delay = index(subscriber) < places_.size() ? places_[index(subscriber)].delay_ms : kNowhere;
    return delay == kNowhere ? std::nullopt : std::optional{hop_ms + delay};
  }
  void expect_to_serve(Peer subscriber) const {
    if (index(subscriber) < places_.size()) prefetch(places_[index(subscriber)]);
  }
  uint8_t seat_of(Peer subscriber) const { return places_[index(subscriber)].seat; }

  // In its queue, for a symbol that this node gave it now.
  Duration wait(Instant now) const { return offer.queue + std::max(busy_until - now, Duration{}); }

  // Makes the roster hold exactly these, sorted, leaving those that stay in their seats.
  void seat(const std::vector<Peer>& subscribers);
  // They are so few of a long roster, and that was sent so lately, that its newcomers can wait.
  bool can_put_off(Instant now, const std::vector<Peer>& subscribers) const;
  void unseat(Peer subscriber);
  // For as long as the subscriber keeps its seat, whatever the relay reports.
  void bar_from(Peer subscriber);
  void learn(const SeatDelays& report);
  // The roster, if it is time to send it.
  std::optional<Roster> poll_roster(Instant now, const Mesh& mesh);

  bool has_offer(Instant now) const;
  // It is heard from as often as it should be, and hears this node.
  bool is_alive(Instant now, const LinkView& link) const;

  const Peer peer;
  Offer offer;
  Instant offered_at = kLongAgo;
  Instant given_work_at = kNever;  // first since that offer
  Instant chosen_at;
  double usual_load = 0;  // that its price goes by, over the last few seconds
  float hop_ms = 0;
  float weight = 0;               // its claim on the next symbol, delay aside; zero while it is silent
  Instant busy_until = kLongAgo;  // with what this node alone has given it

 private:
  static constexpr uint8_t kNowhere = SeatDelays::kUnreachable;
  struct Place {
    uint8_t seat = kNowhere;
    uint8_t delay_ms = kNowhere;
    bool barred = false;
  };

  std::vector<std::optional<Peer>> seats_;
  std::vector<Place> places_;  // by peer
  uint8_t version_ = 0;
  bool confirmed_ = false;
  bool vacated_ = false;  // a seat, since the roster was sent
  Instant sent_at_ = kLongAgo;
};

// The relays that this node distributes through: whom it recruits, and for which subscribers.
class RelayPool {
 public:
  explicit RelayPool(RouteContext& context) : context_(context) {}

  void handle_offer(Instant now, Peer from, const Offer& offer);
  void handle_seat_delays(Peer from, const SeatDelays& report);
  void handle_refusal(Peer from, const Refusal& refusal);
  void forget(Peer peer);

  // Call when the audience has changed, and twice a second.
  void recruit(Instant now);
  // Call every few tens of milliseconds.
  void review(Instant now);
  // Call ten times a second.
  void measure_loads(Instant now);

  const FlatMap<Peer, Relay>& relays() const { return relays_; }
  // Of the relays in use, weighted by their capacity.
  float utilisation() const;
  Duration queue() const { return queue_; }
  // The median capacity of the relays in use.
  Rate typical_capacity() const;
  // Of this node's uplink together with those of the relays that can reach such a subscriber.
  double priced_load_for(Reach subscriber) const { return supply_for(subscriber).load * context_.load_scale; }
  // The part of that load which cannot go to any other uplink here, or all of theirs if that is the fuller.
  const PooledLoad& load_for(Reach subscriber) const { return supply_for(subscriber).needed; }
  // One way to the subscriber through the relay that is quickest for it, queues aside.
  std::optional<Duration> quickest_path(Peer subscriber) const;

 private:
  struct Supply {
    double load = 0;
    PooledLoad needed;
  };

  std::vector<Peer> local_relays(const std::vector<Peer>& receivers);
  void keep_enough(std::vector<Peer>& relays, const std::vector<Peer>& receivers, Rate enough) const;
  Rate demand_of_region(size_t receivers) const;
  std::vector<Peer> hubs(const std::vector<Peer>& gateways) const;
  void limit_trials();
  void rest_denounced(Instant now);
  bool is_barred(Peer relay) const { return !context_.peer_health().allows(relay, PeerRole::relay); }
  Rate believed_capacity(const Relay& relay, Rate claimed) const;
  bool is_local(Peer peer) const;
  bool fit(Peer peer) const;
  const Supply& supply_for(Reach subscriber) const;
  PooledLoad measure(Instant now, Reach subscriber, float Offer::*load) const;

  RouteContext& context_;
  FlatMap<Peer, Relay> relays_;
  Duration queue_{};
  Supply all_;
  Supply public_;
};

}  // namespace tidemesh
