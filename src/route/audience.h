#pragma once

#include "route/context.h"
#include "route/quotes.h"
#include "route/relay_pool.h"

namespace tidemesh {

// The downward half of routing: who subscribes to what at this node, how pressed each is for time, and
// which of them it serves from its own uplink.
class Audience {
 public:
  Audience(RouteContext& context, const RelayPool& pool, const Quotes& quotes)
      : context_(context), pool_(pool), quotes_(quotes) {}

  // Returns whether the subscriber is new.
  bool admit(Instant now, StreamRoute& stream, Peer from, const Subscribe& terms);
  void admit_on_lan(Instant now, StreamRoute& stream, Peer from, const Subscribe& terms);
  void remove(StreamRoute& stream, Peer peer);

  // Tells one peer, or all subscribers, how the stream stands at this node.
  void send_feed(Instant now, const StreamRoute& stream, Peer to, Duration may_wait = {});
  void tell_all(Instant now, StreamRoute& stream);
  // Tells all subscribers if the stream has come alive or gone dead here since they were last told.
  void tell_if_changed(Instant now, StreamRoute& stream);

  // Call ten times a second.
  void review(Instant now);

  bool has_viewers() const { return has_viewers_; }

 private:
  void allow_for_queues(const StreamRoute& stream, Peer to, Feed& feed) const;
  Duration doubt_of_own_uplink() const;
  Duration queue_doubt(Instant now, const StreamRoute& stream) const;
  bool live(Instant now, const StreamRoute& stream) const;
  std::vector<Sibling> siblings_of(const StreamRoute& stream, Peer gateway) const;
  void tell_of_shortage(Instant now, StreamRoute& stream);
  void measure(const StreamRoute& stream, Subscriber& subscriber) const;
  float symbol_price_for(const StreamRoute& stream, const Subscriber& subscriber) const;
  void measure_usual_loss_weight();
  void share_out_own_upload();

  RouteContext& context_;
  const RelayPool& pool_;
  const Quotes& quotes_;
  bool has_viewers_ = false;
  float usual_loss_weight_ = 1;
};

}  // namespace tidemesh
