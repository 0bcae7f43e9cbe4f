#pragma once

#include <boost/container/static_vector.hpp>

#include "receive/ledger.h"
#include "route/context.h"
#include "route/relay_draw.h"

namespace tidemesh {

// Plans how one symbol gets to its subscribers: some directly, and the rest in groups, each through a relay
// drawn afresh. Every symbol thus has a two-level tree of its own, so a frame is striped over many uplinks,
// load follows spare upload from one symbol to the next, and no route ever has to change.
class Spreader {
 public:
  Spreader(RouteContext& context, const RelayPool& pool);

  struct Job {
    StreamId stream;
    size_t frame_bytes;
    size_t packet_bytes;
    bool parity;
    Duration lateness;  // how much older than usual the frame is
    Duration backlog;   // of this node's uplink
    double importance = 1;
  };
  struct Send {
    Peer to;
    const Subscriber* neediest;                                     // of those that this send serves
    Duration path;                                                  // to that one
    boost::container::static_vector<uint8_t, kMaxGroupSize> seats;  // none: it is for `to` alone
  };

  struct Arrival {
    const Subscriber* subscriber;
    Peer first_hop;
    Duration after;  // queues included, as far as they are known
    float loss;
  };
  struct Plan {
    std::vector<Send> sends;
    std::vector<Arrival> arrivals;
  };

  // `subscribers` are in order of slack. The result is valid until the next call.
  const Plan& plan(Instant now, const Job& job, std::span<const Subscriber* const> subscribers,
                   FrameSoFar& frame);

 private:
  struct Group {
    Relay* relay;
    double usual_load;  // of the relays that it was drawn among
    Send send;
    boost::container::static_vector<const Subscriber*, kMaxGroupSize> seated;
  };

  Duration stretched(Duration time) const;
  Duration direct_burst(const Job& job, std::span<const Subscriber* const> subscribers) const;
  size_t copies_in(Duration time, const Job& job) const;
  size_t group_count(const Job& job, size_t subscribers) const;
  bool relay_gains_nothing(const Job& job, std::span<const Subscriber* const> subscribers) const;
  void split(const Job& job, std::span<const Subscriber* const> subscribers, const FrameSoFar& frame);
  void form_groups(Instant now, const Job& job, FrameSoFar& frame);
  void add_group(Instant now, const Job& job, std::span<const Subscriber* const> likely, size_t quota,
                 FrameSoFar& frame);
  bool serve_as_relay(const Subscriber& subscriber);
  const Subscriber* addressee(Peer peer) const;
  bool needs_another_path(const Job& job, const Subscriber& subscriber) const;
  bool has_cheaper_relays(const Subscriber& subscriber, const Group& group) const;
  double fair_cost_ms(const Job& job, const Subscriber& subscriber, const Relay& relay) const;
  bool too_far_round(const Job& job, const Subscriber& subscriber, const Relay& relay) const;
  bool worth_a_direct_copy(Instant now, const Job& job, const Subscriber& subscriber,
                           const Relay& relay) const;
  bool join_group(Instant now, const Job& job, const Subscriber& subscriber, size_t quota);
  void send_group(Instant now, const Job& job, Group& group);
  Duration wait_here(const Job& job) const;

  RouteContext& context_;
  const RelayPool& pool_;
  RelayDraw draw_;

  std::vector<const Subscriber*> addressees_;  // by peer, while a plan is being made
  std::vector<const Subscriber*> direct_;
  std::vector<const Subscriber*> relayed_;
  std::vector<Group> groups_;
  std::vector<Peer> taken_;  // their relays
  Plan plan_;
};

}  // namespace tidemesh
