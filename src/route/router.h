#pragma once

#include <utility>

#include "base/periodic.h"
#include "route/audience.h"
#include "route/context.h"
#include "route/crossings.h"
#include "route/fair_rates.h"
#include "route/gateways.h"
#include "route/guardians.h"
#include "route/relay_duty.h"
#include "route/relay_pool.h"
#include "route/second_opinions.h"
#include "route/spreader.h"
#include "route/subscriptions.h"
#include "route/succession.h"
#include "route/trust.h"
#include "route/wards.h"
#include "route/watchdog.h"

namespace tidemesh {

// A new subscriber whose last upstream failed. It is owed the frames from `Subscribe::resume_at` on.
struct Resumption {
  const StreamRoute* route;
  const Subscriber* subscriber;
};

// Who relays what. It hands each record and each tick to the part that it concerns.
class Router {
 public:
  Router(Mesh& mesh, Counters& counters, const Tuning& tuning, Duration deadline, uint64_t seed, Instant now);

  // Null if its source is unknown.
  StreamRoute* open_route(StreamId stream);
  void set_watched(std::span<const StreamId> streams);

  void set_deadline(Duration deadline) { context_.failures.set_deadline(context_.deadline = deadline); }
  // What the router cannot measure itself: see RouteContext.
  bool is_gateway() const { return audience_.has_viewers(); }
  bool is_cut_under_way() const { return context_.cut_under_way; }
  void set_spare(Rate spare, Rate redundant) {
    context_.redundant = redundant;
    context_.spare = spare;
  }
  void set_site_gateway(Instant now, std::optional<Peer> gateway);
  void set_ration(double share) { context_.ration = share; }
  DownlinkBudget& downlink() { return context_.downlink; }
  SpareAllowance& spares_of(StreamId stream, const Subscriber& one) {
    std::vector<Subscriber>& all = route(stream)->subscribers;
    return all[static_cast<size_t>(&one - all.data())].spares;
  }
  CopyCount& copies_of(StreamId stream) { return route(stream)->copies; }

  // What it returns is valid until the next call.
  std::optional<Resumption> handle_message(Instant now, Peer from, Message message);
  void handle_gone(Peer peer);
  void handle_timeout(Instant now, const Offer& uplink);
  Instant next_wake() const { return std::min(quick_.next(), watchdog_.next_wake()); }

  void request_key_frame(Instant now, StreamId stream);
  // Whether anybody has asked for a key frame of a stream that starts here, since the last call.
  bool poll_key_request(StreamId own) {
    StreamRoute* stream = route(own);
    return stream && std::exchange(stream->key_wanted, false);
  }
  StreamRoute& own_route(Track track) { return *open_route(stream_of(context_.mesh.self().run, track)); }

  // Starts to hand this node's subscribers over to others. It can go once handed_over().
  void leave(Instant now);
  bool handed_over() const;

  // Null unless the stream is this node's own, or is watched or subscribed to here.
  StreamRoute* route(StreamId stream) const { return context_.streams.find(stream); }
  const FlatMap<StreamId, StreamRoute>& routes() const { return context_.streams; }
  Spreader& spreader() { return spreader_; }
  const RelayPool& pool() const { return pool_; }
  const FairRates& fair_rates() const { return fair_rates_; }
  FailureDetector& failures() { return context_.failures; }
  Trust& trust() { return trust_; }
  RelayDuty& duty() { return duty_; }
  Guardians& guardians() { return guardians_; }
  const Wards& wards() const { return wards_; }
  // The caller sends these, and clears it.
  std::vector<Letter>& outbox() { return context_.outbox; }

 private:
  std::optional<Resumption> handle_subscribe(Instant now, Peer from, const Subscribe& terms);
  void handle_feed(Instant now, Peer from, Feed feed);
  void handle_refusal(Instant now, Peer from, const Refusal& refusal);
  void inform_governor(Instant now);
  void follow_up(Instant now);
  void renew_all(Instant now);
  void renew_in_turn(Instant now, bool half);
  StreamRoute* open_route_for_subscriber(StreamId stream, Peer subscriber);
  bool is_full() const;
  bool take_route_from_greediest(Peer taker);
  size_t routes_on_trust() const;  // that have yet to carry a frame
  void close_deserted_routes();    // of guests who no longer have their runs
  void close_unneeded_routes();
  bool may_choose(Instant now) const;

  RouteContext context_;
  Watchdog watchdog_{context_};
  SecondOpinions second_opinions_{context_};
  RelayPool pool_{context_};
  Gateways gateways_{context_, watchdog_, pool_};
  Subscriptions subscriptions_{context_, watchdog_, gateways_};
  Crossings crossings_{context_, watchdog_, gateways_};
  Quotes quotes_{context_, pool_};
  Audience audience_{context_, pool_, quotes_};
  Succession succession_{context_, gateways_, pool_, audience_};
  RelayDuty duty_{context_};
  Spreader spreader_{context_, pool_};
  FairRates fair_rates_{context_, pool_};
  Guardians guardians_{context_, gateways_};
  Wards wards_{context_};
  Trust trust_{context_};

  Periodic quick_;
  Periodic tenth_;  // these three are parts of a second
  Periodic quarter_;
  Periodic half_;
  Instant hold_choices_until_ = kLongAgo;
  bool renewed_by_key_ = false;
  bool audience_grew_ = false;
  int quarters_since_steady_ = 0;
};

}  // namespace tidemesh
