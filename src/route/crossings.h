#pragma once

#include <map>

#include "control/path_cost.h"
#include "route/context.h"
#include "route/gateways.h"
#include "route/watchdog.h"

namespace tidemesh {

// Brings a stream to a part of the meeting that is cut off from its source, through the members that reach
// both.
//
// A gateway that is cut off asks its links who has the stream. Those that have it from the source's side are
// bridges, and their uplinks may be all that joins the two sides. So a gateway would rather take the stream
// from a larger one that has brought it across already, and those that do cross spread over the bridges by
// load.
class Crossings {
 public:
  Crossings(RouteContext& context, const Watchdog& watchdog, const Gateways& gateways)
      : context_(context), watchdog_(watchdog), gateways_(gateways) {}

  // Call ten times a second. Sets each stream's `cut_off`, and its `way`.
  void review(Instant now);
  void handle_seek(Instant now, Peer from, const Seek& seek);
  void handle_ways(Instant now, Peer from, Ways ways);
  void forget(Peer peer) { answers_.erase(peer); }

 private:
  struct Answer {
    Ways ways;
    Instant at;
    Instant resized_at = kLongAgo;  // when its capacity last changed much
  };
  struct Way {
    Peer peer;
    Ways::Entry entry;
    double load;  // as in Ways
  };

  bool reaches(Peer source, std::optional<RunTag> deputy) const;
  bool fails_to_reach_a_source(Instant now);
  double load_of_crossings() const;
  void seek(Instant now);
  std::vector<Way> ways_to(const StreamRoute& stream) const;
  PathTerms path_of(const Way& way) const;
  std::optional<Peer> first_way(const StreamRoute& stream) const;
  std::optional<Peer> better_way(Instant now, const StreamRoute& stream);
  bool should_balance(Instant now, const StreamRoute& stream, const Way& from, const Way& to);

  RouteContext& context_;
  const Watchdog& watchdog_;
  const Gateways& gateways_;
  std::map<Peer, Answer> answers_;
  Instant sought_at_ = kLongAgo;
  size_t next_asked_ = 0;
  StreamId tried_{};  // whose source this node tries to reach
  Instant all_reached_at_ = kNever;
};

}  // namespace tidemesh
