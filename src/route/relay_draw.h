#pragma once

#include <span>

#include "route/context.h"
#include "route/relay_pool.h"

namespace tidemesh {

// Picks the relay for one group of subscribers, by lot. A relay's chance follows its spare upload, and falls
// off exponentially with the delay that it would add, so load spreads without anybody herding.
class RelayDraw {
 public:
  RelayDraw(RouteContext& context, const RelayPool& pool) : context_(context), pool_(pool) {}

  struct Request {
    StreamId stream;
    std::span<const Subscriber* const> group;  // least slack first, and not empty
    size_t group_bytes;
    Duration lateness;                              // how much older than usual the frame is
    std::span<const Peer> taken;                    // by the symbol's other groups
    std::span<const Peer> used;                     // for the frame's earlier symbols
    std::span<const Subscriber* const> addressees;  // by peer: all who need this symbol
  };
  // None if no relay can reach the group's first subscriber.
  Relay* draw(Instant now, const Request& request);

  // The delay for which a relay's chance falls by e.
  double patience_ms(const Subscriber& subscriber, Duration lateness) const;

 private:
  static bool can_serve(const Relay& relay, const Request& request);
  void find_the_pressed(const Request& request);
  double delay_handicap(Instant now, const Relay& relay, const Request& request) const;
  Relay* same_every_time(const Request& request) const;

  RouteContext& context_;
  const RelayPool& pool_;
  std::vector<const Subscriber*> pressed_;  // those of the group whom a slow relay would make late
};

}  // namespace tidemesh
