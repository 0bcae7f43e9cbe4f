#include "scenario/selector.h"

#include <algorithm>

namespace tidemesh::lab {
namespace {

bool allows(const std::vector<uint32_t>& listed, uint32_t value) {
  return listed.empty() || std::ranges::find(listed, value) != listed.end();
}

bool has_role(const PeerSpec& peer, Role role) {
  if (role == Role::source) return peer.camera.has_value();
  if (role == Role::relay) return !peer.camera;
  return role == Role::any || peer.door;
}

}  // namespace

bool matches(const Selector& who, const PeerSpec& peer) {
  return allows(who.groups, peer.group) && allows(who.regions, peer.region) && has_role(peer, who.role);
}

std::vector<PeerIndex> select_peers(const Selector& who, const Cast& cast,
                                    std::span<const PeerIndex> candidates, Random& random,
                                    const RecentBytes& recent_bytes) {
  // Each match gets a place in line. A random place depends on the peer alone, so two hosts that disagree
  // about one candidate still agree about the rest.
  const uint64_t salt = random();
  std::vector<std::pair<uint64_t, PeerIndex>> line;
  for (const PeerIndex peer : candidates) {
    if (!matches(who, cast.peers[peer])) continue;
    line.emplace_back(who.pick == Pick::busiest ? UINT64_MAX - recent_bytes(peer) : scramble(salt + peer),
                      peer);
  }
  std::ranges::sort(line);
  line.resize(std::min<size_t>(line.size(), who.count.value_or(line.size())));

  std::vector<PeerIndex> chosen;
  for (const auto& [place, peer] : line) chosen.push_back(peer);
  std::ranges::sort(chosen);
  return chosen;
}

}  // namespace tidemesh::lab
