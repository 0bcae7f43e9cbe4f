// The limit on a node's links. Nobody can tell how many others want one to the same member, so that one
// sheds.

#include <algorithm>

#include "mesh/links.h"

namespace tidemesh {
namespace {

constexpr size_t kMostLinks = 270;
constexpr Duration kShedEvery = 500ms;
constexpr Duration kFullLasts = 30s;

}  // namespace

// Of those that only the other end wants, the furthest go. Whoever needs its link dials again, and then keeps
// it.
void Links::shed_surplus(Instant now) {
  if (up_.size() <= kMostLinks || now < shed_at_ + kShedEvery) return;
  shed_at_ = now;
  std::vector<Peer> spare;
  size_t staying = 0;
  for (const Peer peer : up_) {
    const Tie& own = tie(peer);
    // A newcomer soon leaves its door by itself.
    const bool is_new = now < own.link->keyed_at + kWantLasts;
    staying += is_wanted(now, peer) || (own.link->peer_wants && !is_new) ? 1 : 0;
    if (own.link->peer_wants && !is_new && !is_wanted(now, peer) && !is_partner(now, peer) && !own.outsider &&
        now > own.shed_at + kFullLasts)
      spare.push_back(peer);
  }
  std::ranges::sort(spare, std::greater{}, [&](Peer peer) { return std::pair{view(peer).base_rtt, peer}; });
  spare.resize(std::min(spare.size(), staying - std::min(staying, kMostLinks)));
  for (const Peer peer : spare) {
    tie(peer).shed_at = now;
    outbox_.push_pressing({.to = peer, .body = encode(Close{}), .is_last = true});
  }
}

void Links::handle_close(Instant now, Peer from) {
  // A want that is under a second old may have crossed it on the way.
  if (is_wanted(now, from) && tie(from).wanted_since + 1s < now) tie(from).full_until = now + kFullLasts;
  drop(from);
}

}  // namespace tidemesh
