#pragma once

#include <functional>

#include "flow/inflow.h"
#include "flow/outflow.h"
#include "receive/stream_frames.h"
#include "relay/delivery.h"
#include "relay/flow_links.h"
#include "route/router.h"

namespace tidemesh {

// The flows that come to this node: it mends them, passes them on as their relay, and takes their symbols
// out.
class FlowReceiver {
 public:
  // Takes a symbol that `from` has sent, with its distributor filled in as if it had come by itself.
  using SymbolHandler = std::function<void(Instant now, Instant arrived, Peer from, const Symbol& symbol)>;

  FlowReceiver(const DeliveryContext& context, Router& router, SymbolHandler handler);

  void handle_bundle(Instant now, Instant arrived, Peer from, const flow::Bundle& bundle);
  void handle_combination(Instant now, Instant arrived, Peer from, const flow::Combination& combination);
  // From a child in another gateway's flow.
  void handle_nack(Instant now, Peer from, const flow::Nack& nack);
  void forget(Peer peer);
  void handle_timeout(Instant now);
  Instant next_wake() const { return next_wake_; }
  // Call ten times a second.
  void tidy(Instant now);

  // Puts off the requests for those of the stream's frames that a sound flow is still seeing to.
  void put_off_requests(Instant now, const StreamRoute& route, StreamFrames& frames) const;

 private:
  struct Flow {
    Flow(Sender from, RunTag gateway, Duration deadline)
        : sender(from), in(deadline), out(in.window(), gateway, usable(deadline)) {}

    const Sender sender;
    flow::Inflow in;
    Instant heard_at = kLongAgo;
    Duration usual_pause = 5ms;                         // between two bundles
    std::vector<std::pair<StreamId, Instant>> streams;  // and when each was last in it

    // As its relay.
    flow::Outflow out;
    Bytes seats;
    std::vector<Peer> children;
    Rate following;
    bool beyond_share = false;
  };

  std::optional<Sender> sender_of(Peer from, RunTag gateway) const;
  void take(Instant now, Instant arrived, Flow& flow, std::span<const flow::Held* const> bundles);
  void pass_on(Instant now, Flow& flow, const flow::Held& bundle);
  void set_children(Flow& flow);
  void read(Instant now, Instant arrived, Flow& flow, const flow::Inflow::Run& run);
  void post_for(Instant now, const Flow& flow);

  const DeliveryContext& context_;
  Router& router_;
  const SymbolHandler handle_symbol_;
  FlatMap<Sender, Flow> flows_;
  Instant next_wake_ = kNever;
  FlowPost post_{context_.uplink};
};

}  // namespace tidemesh
