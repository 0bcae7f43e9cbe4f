#pragma once

#include <map>
#include <set>

#include "meeting/log.h"
#include "meeting/stopwatch.h"
#include "meeting/urgency.h"
#include "mesh/peer.h"

namespace tidemesh::meeting {

// The orders that wait to be sent, by member. Only their ids are kept, so there is room for all of them, and
// one that is asked for twice goes once. Members take turns, and each gets the most urgent first.
class OwedOrders {
 public:
  // `pushed` says as which message they go.
  OwedOrders(const Log& log, const Stopwatch& ages, bool pushed) : log_(log), ages_(ages), pushed_(pushed) {}

  // Nothing is added for a member who is owed `most` already, unless it is more urgent than the last of
  // those.
  void add(Peer to, const Entry& order, Urgency urgency, size_t most);
  void forget(Peer peer) { owed_.erase(peer); }

  bool empty() const { return owed_.empty(); }
  bool has_any_for(Peer peer) const { return owed_.contains(peer); }
  // Fills a letter for the member whose turn it is. It stays empty if those orders have all been let go of.
  Peer take_letter(Instant now, Bytes& letter);

 private:
  using Owed = std::tuple<Urgency, Stamp, EntryId>;

  std::set<Owed>::iterator next_of(std::set<Owed>& owed) const;

  const Log& log_;
  const Stopwatch& ages_;
  bool pushed_;
  std::map<Peer, std::set<Owed>> owed_;  // none is empty
  Peer last_served_{};
  std::optional<Owed> last_page_;  // of a roll, that was pushed to anybody
};

}  // namespace tidemesh::meeting
