#pragma once

#include "route/context.h"
#include "route/detours.h"
#include "route/gateways.h"
#include "route/path_choice.h"
#include "route/watchdog.h"

namespace tidemesh {

// Decides where this node should take a stream from, and opens the links that the answer may need.
class UpstreamChoice {
 public:
  UpstreamChoice(RouteContext& context, const Watchdog& watchdog, const Gateways& gateways)
      : context_(context),
        watchdog_(watchdog),
        gateways_(gateways),
        detours_(context, gateways),
        paths_(context, gateways) {}

  struct Choice {
    Peer peer;
    bool trunk;
    Cost limit = 0;                             // as in Subscribe
    std::optional<Grant> grant = std::nullopt;  // if it was needed to open the link
  };
  // None: stay as things are, for now.
  std::optional<Choice> choose(Instant now, StreamRoute& stream);
  // Call twice a second, before choose().
  void look_for_cheaper(Instant now, StreamRoute& stream);

 private:
  std::optional<Peer> on_site(const StreamRoute& stream) const;
  std::optional<Choice> beyond_site(Instant now, StreamRoute& stream);
  bool source_serves_all(const StreamRoute& stream) const;
  bool is_delivering(const StreamRoute& stream, const Upstream& upstream) const;
  bool has_usable_gateway(const StreamRoute& stream) const;
  bool is_only_asked_the_way(const StreamRoute& stream) const;
  bool has_needless_trunk(Instant now, const StreamRoute& stream) const;
  bool is_proxy(const StreamRoute& stream) const;
  std::optional<Choice> while_delivered(Instant now, StreamRoute& stream);
  std::optional<Choice> nearby(Instant now, StreamRoute& stream);
  std::optional<Choice> from_source(Instant now, StreamRoute& stream);
  std::optional<Peer> better_anchor(Instant now, const StreamRoute& stream);
  std::optional<Choice> from_anchor(Instant now, const StreamRoute& stream);
  std::optional<Choice> around_source(Instant now, StreamRoute& stream, bool hidden);

  bool is_lost(RunTag anchor) const;
  bool named_successor(const StreamRoute& stream) const;
  std::optional<Peer> standby_of_upstream(const StreamRoute& stream) const;
  void seek_source(Instant now, StreamRoute& stream);

  RouteContext& context_;
  const Watchdog& watchdog_;
  const Gateways& gateways_;
  Detours detours_;
  PathChoice paths_;
};

}  // namespace tidemesh
