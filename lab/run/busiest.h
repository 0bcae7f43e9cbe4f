#pragma once

#include <map>

#include "hosts/facts.h"
#include "record/peer_log.h"

namespace tidemesh::lab {

// Gathers what `pick = "busiest"` goes by. Each host counts its own peers' bytes a little before the event,
// so that by then all hosts have the same numbers and make the same choice.
class Busiest {
 public:
  Busiest(const Scenario& scenario, size_t peers, Duration lead);

  struct Count {
    Duration moment;
    Span span;
  };
  // The next count that this host owes, once it is time for it.
  std::optional<Count> take_due(Duration now);
  void add(const fact::RecentlySent& sent);

  // Whether the events at `moment` have all that they need, or have waited for it long enough.
  bool ready(Duration moment, Duration now, size_t hosts) const;
  uint64_t bytes(Duration moment, PeerIndex peer) const { return moments_.at(moment).bytes[peer]; }

 private:
  struct Moment {
    std::vector<uint64_t> bytes;
    size_t hosts_heard = 0;
  };

  Duration lead_;
  std::map<Duration, Moment> moments_;
  std::map<Duration, Moment>::const_iterator next_to_count_;
};

}  // namespace tidemesh::lab
