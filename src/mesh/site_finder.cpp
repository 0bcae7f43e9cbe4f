#include "mesh/site_finder.h"

#include "base/algorithms.h"

namespace tidemesh {
namespace {

constexpr Duration kReviewEvery = 500ms;
// A try lasts as long as a link stays wanted. Guest networks keep their users apart for good, so tries grow
// rare.
constexpr Duration kFirstPause = 2s;
constexpr Duration kLongestPause = 5min;
constexpr size_t kMaxCandidates = 128;
// Wi-Fi at both ends stays under this, and few tunnels do.
constexpr Duration kLongestOverLan = 8ms;
// A link by way of the NAT's own address stays inside only if that NAT is in the building.
constexpr Duration kLongestThroughNat = 1500us;

}  // namespace

bool SiteFinder::is_seen_here(Peer peer) const {
  const std::vector<Address>& addresses = directory_.entry(peer).announcement.addresses;
  // With no NAT, the same address is the same machine, and nothing shows that any line is shared.
  return seen_at_ && !addresses.empty() && addresses.front().has_network_of(*seen_at_) &&
         !(addresses.front().has_ip_of(*seen_at_) && contains(own_.local(), *seen_at_));
}

void SiteFinder::member_changed(Instant now, Peer peer) {
  if (!is_seen_here(peer)) {
    if (candidates_.erase(peer)) links_.expect_on_site(peer, std::nullopt);
  } else if (candidates_.size() < kMaxCandidates && candidates_.try_emplace(peer, now, kFirstPause).second) {
    review_at_ = now;
  }
}

void SiteFinder::own_address_changed(Instant now) {
  if (std::exchange(seen_at_, own_.seen_at()) == seen_at_) return;
  for (const Peer peer : directory_.members()) member_changed(now, peer);
}

void SiteFinder::handle_timeout(Instant now) {
  if (now < next_wake()) return;
  review_at_ = now + kReviewEvery;
  for (auto& [peer, candidate] : candidates_) {
    const std::optional<Address> address = links_.address(peer);
    const bool through_nat = address && address->is_v4() && address->has_ip_of(*seen_at_);
    links_.expect_on_site(peer, through_nat ? kLongestThroughNat : kLongestOverLan);
    if (links_.view(peer).on_site) {
      candidate = {now, kFirstPause};
    } else if (now >= candidate.try_from) {
      candidate = {now + candidate.pause, std::min(2 * candidate.pause, kLongestPause)};
    } else {
      continue;
    }
    dialer_.want(now, peer);
  }
  // Gossip has a way round the site even while its line is down.
  const std::span<const Peer> site = links_.on_site();
  if (!site.empty())
    links_.want_partner(now,
                        std::ranges::min(site, {}, [&](Peer peer) { return directory_.member(peer).run; }));
}

}  // namespace tidemesh
