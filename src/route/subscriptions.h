#pragma once

#include "route/context.h"
#include "route/upstream_choice.h"

namespace tidemesh {

// The upward half of routing: keeps each stream that this node needs subscribed to somewhere, and changes
// upstream by making before breaking.
class Subscriptions {
 public:
  Subscriptions(RouteContext& context, Watchdog& watchdog, const Gateways& gateways)
      : context_(context), watchdog_(watchdog), choice_(context, watchdog, gateways) {}

  void handle_feed(Instant now, Peer from, Feed feed);

  // Chooses afresh.
  void reconsider(Instant now, StreamRoute& stream);
  // Call twice a second, before reconsider().
  void look_for_cheaper(Instant now, StreamRoute& stream) { choice_.look_for_cheaper(now, stream); }
  // Call every few tens of milliseconds: sees changes through, and repeats what went unanswered.
  void follow_up(Instant now, StreamRoute& stream);
  // Call a few times a second, for all streams at once, so that their records share datagrams.
  void renew(Instant now, StreamRoute& stream, bool steady = false);
  bool is_steady(Instant now, const StreamRoute& stream) const;

  void request_key_frame(Instant now, StreamRoute& stream);
  void cancel(StreamRoute& stream);

 private:
  using Choice = UpstreamChoice::Choice;

  Cause cause_of_leaving(const StreamRoute& stream) const;
  void change(Instant now, StreamRoute& stream, const Choice& choice, Grant grant);
  void judge_remedy(StreamRoute& stream, bool has_helped);
  void take_from(Instant now, StreamRoute& stream, const Choice& choice);
  void subscribe(Instant now, const StreamRoute& stream, Upstream& upstream, bool steady = false);
  void drop(const StreamRoute& stream, std::optional<Upstream>& upstream);
  void open_ways_to_anchors(Instant now, Peer source);
  void prepare_for_failure(Instant now, const StreamRoute& stream, Peer gateway, RunTag standby);
  bool settled(Instant now, const StreamRoute& stream) const;

  RouteContext& context_;
  Watchdog& watchdog_;
  UpstreamChoice choice_;
};

}  // namespace tidemesh
