// The limit on a node's links. Nobody can tell how many others want one to the same member, so that one
// sheds.

#include <algorithm>

#include "mesh/links.h"

namespace tidemesh {
namespace {

constexpr size_t kMostLinks = 270;
constexpr size_t kCrowdedAbove = 285;  // which leaves room for those that open between two looks
constexpr size_t kYoungGoAbove = 290;
constexpr Duration kIntroducedWithin = 1s;
constexpr Duration kFirstWordsWithin = 200ms;  // beyond two round trips
constexpr Duration kShedEvery = 500ms;
constexpr Duration kFullLasts = 30s;

}  // namespace

// The least needed go first, and of those the furthest. Whoever needs its link dials again, and then keeps it
// while there is any room.
void Links::shed_surplus(Instant now) {
  const bool is_crowded = up_.size() > kCrowdedAbove;
  if (up_.size() <= kMostLinks || (!is_crowded && now < shed_at_ + kShedEvery)) return;
  shed_at_ = now;
  std::vector<std::tuple<bool, Need, Duration, Peer>> spare;
  std::vector<std::tuple<bool, Need, Instant, Peer>> young;
  size_t staying = up_.size();
  for (const Peer peer : up_) {
    const Tie& own = tie(peer);
    const Need need = own.link->peers_need;
    const bool is_closing = own.shed_at > own.link->keyed_at && now < own.shed_at + kWantLasts;
    staying -= is_closing ? 1 : 0;
    const bool is_firm = now < own.firm_until;
    const bool is_in_use = now < own.partner_until || (is_firm && now < own.link->used_at + kWantLasts);
    if (is_closing || is_in_use || own.outsider) continue;
    if (now < own.link->keyed_at + kIntroducedWithin) {
      if (now > own.link->keyed_at + kFirstWordsWithin + 2 * own.view.base_rtt)
        young.emplace_back(is_firm, need, own.link->keyed_at, peer);
      continue;
    }
    // A newcomer soon leaves its door by itself.
    const bool is_spared = is_firm || need == Need::partner || now < own.link->keyed_at + kWantLasts ||
                           now < own.shed_at + kFullLasts;
    spare.emplace_back(is_spared, need, -own.view.base_rtt, peer);
  }
  const auto shed_if_over = [&](size_t most, Peer peer) {
    if (staying <= most) return;
    --staying;
    tie(peer).shed_at = now;
    tie(peer).wanted_until = kLongAgo;
    outbox_.push_pressing({.to = peer, .body = encode(Close{}), .is_last = true});
  };
  std::ranges::sort(spare);
  for (const auto& [is_spared, need, nearness, peer] : spare)
    shed_if_over(is_spared ? kCrowdedAbove : kMostLinks, peer);
  // In a rush these alone can fill a door. It stays open, and lets go those who have had longest to meet
  // others.
  std::ranges::sort(young);
  for (const auto& [is_firm, need, since, peer] : young) shed_if_over(kYoungGoAbove, peer);
}

void Links::handle_close(Instant now, Peer from) {
  // A want that is under a second old may have crossed it on the way. But only a crowd closes a young link.
  const bool is_young = find(from) && now < find(from)->meter.opened_at() + kIntroducedWithin;
  if (is_wanted(now, from) && (is_young || tie(from).wanted_since + 1s < now))
    tie(from).full_until = now + kFullLasts;
  drop(from);
}

}  // namespace tidemesh
