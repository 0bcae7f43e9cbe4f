#pragma once

#include "route/context.h"
#include "route/detours.h"
#include "route/gateways.h"
#include "route/watchdog.h"

namespace tidemesh {

// Decides where this node should take a stream from, and opens the links that the answer may need.
class UpstreamChoice {
 public:
  UpstreamChoice(RouteContext& context, const Watchdog& watchdog, const Gateways& gateways)
      : context_(context), watchdog_(watchdog), gateways_(gateways), detours_(context, gateways) {}

  struct Choice {
    Peer peer;
    bool trunk;
  };
  // None: stay as things are, for now.
  std::optional<Choice> choose(Instant now, StreamRoute& stream);
  void forget(Peer peer) { detours_.forget(peer); }

 private:
  std::optional<Peer> on_site(const StreamRoute& stream) const;
  bool source_serves_all(const StreamRoute& stream) const;
  std::optional<Choice> as_gateway(Instant now, StreamRoute& stream);
  std::optional<Choice> as_receiver(Instant now, StreamRoute& stream);
  std::optional<Choice> from_source(Instant now, StreamRoute& stream);
  std::optional<Peer> better_anchor(Instant now, const StreamRoute& stream);
  std::optional<Choice> from_anchor(Instant now, const StreamRoute& stream);
  std::optional<Choice> around_source(Instant now, StreamRoute& stream, bool hidden);

  bool is_lost(RunTag anchor) const;
  bool stays_on_bypass(Instant now, const StreamRoute& stream) const;
  bool named_successor(const StreamRoute& stream) const;
  std::optional<Peer> standby_of_upstream(const StreamRoute& stream) const;
  void seek_source(Instant now, StreamRoute& stream);

  RouteContext& context_;
  const Watchdog& watchdog_;
  const Gateways& gateways_;
  Detours detours_;
};

}  // namespace tidemesh
