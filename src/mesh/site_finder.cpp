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
// A token also waits for a turn at each end, which a link's round trip leaves out.
constexpr Duration kTurnsOfAToken = 6ms;

}  // namespace

bool SiteFinder::is_seen_here(Peer peer) const {
  const std::vector<Address>& addresses = directory_.entry(peer).announcement.addresses;
  // With no NAT, the same address is the same machine, and nothing shows that any line is shared.
  return seen_at_ && !addresses.empty() && addresses.front().has_network_of(*seen_at_) &&
         !(addresses.front().has_ip_of(*seen_at_) && contains(own_.local(), *seen_at_));
}

void SiteFinder::member_changed(Instant now, Peer peer) {
  if (!is_seen_here(peer)) {
    if (candidates_.erase(peer)) links_.expect_on_site(peer, false);
  } else if (candidates_.size() < kMaxCandidates && candidates_.try_emplace(peer, now, kFirstPause).second) {
    review_at_ = now;
  }
}

void SiteFinder::own_address_changed(Instant now) {
  if (std::exchange(seen_at_, own_.seen_at()) == seen_at_) return;
  for (const Peer peer : directory_.members()) member_changed(now, peer);
}

void SiteFinder::link_changed(Instant now, Peer peer) {
  if (const auto found = candidates_.find(peer); found != candidates_.end())
    challenge(now, peer, found->second);
}

void SiteFinder::challenge(Instant now, Peer peer, Candidate& candidate) {
  const LinkView& link = links_.view(peer);
  if (!link.up || link.on_site) return;
  const Address address = *links_.address(peer);
  if (!address.is_private() && !address.is_loopback() && !address.has_network_of(*seen_at_)) return;
  candidate.challenge = {tokens_.next_u64(), address};
  candidate.challenged_at = now;
  links_.send(peer, *candidate.challenge);
}

void SiteFinder::handle(Instant arrived, Peer peer, const Address& from, const PathReply& reply) {
  const auto found = candidates_.find(peer);
  if (found == candidates_.end()) return;
  const Candidate& candidate = found->second;
  if (!candidate.challenge || reply.token != candidate.challenge->token ||
      from != candidate.challenge->sent_to)
    return;
  const Duration longest = from.is_v4() && from.has_ip_of(*seen_at_) ? kLongestThroughNat : kLongestOverLan;
  if (arrived - candidate.challenged_at < longest + kTurnsOfAToken) links_.allow_on_site(peer, from, longest);
}

void SiteFinder::handle_timeout(Instant now) {
  if (now < next_wake()) return;
  review_at_ = now + kReviewEvery;
  for (auto& [peer, candidate] : candidates_) {
    links_.expect_on_site(peer, true);
    challenge(now, peer, candidate);
    if (links_.view(peer).on_site) {
      candidate.try_from = now;
      candidate.pause = kFirstPause;
    } else if (now >= candidate.try_from) {
      candidate.try_from = now + candidate.pause;
      candidate.pause = std::min(2 * candidate.pause, kLongestPause);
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
