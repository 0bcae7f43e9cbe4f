#include "hosts/layout.h"

#include <netdb.h>

#include <algorithm>
#include <map>

#include "fleet/udp.h"

namespace tidemesh::lab {
namespace {

constexpr size_t kMaxHosts = 256;

Result<Address> resolve(const std::string& name) {
  const size_t colon = name.find(':');
  const std::string port =
      colon == std::string::npos ? std::to_string(kUsualHostPort) : name.substr(colon + 1);
  const addrinfo wanted{.ai_flags = AI_NUMERICSERV, .ai_family = AF_INET};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(name.substr(0, colon).c_str(), port.c_str(), &wanted, &found)) {
    return fail("--hosts: cannot find {} ({}); give NAME or NAME:PORT, with an IPv4 address", name,
                gai_strerror(error));
  }
  const Address address = to_address(*reinterpret_cast<const sockaddr_in*>(found->ai_addr));
  freeaddrinfo(found);
  return address;
}

}  // namespace

Result<HostList> resolve_hosts(const std::vector<std::string>& names, HostIndex own, size_t mtu) {
  if (names.size() < 2 || names.size() > kMaxHosts) return fail("--hosts must name 2 to {} hosts", kMaxHosts);
  if (own >= names.size()) return fail("--host-index counts from 0, so it must be below {}", names.size());
  HostList list{.own = own, .mtu = mtu};
  for (const std::string& name : names) {
    const Result<Address> address = resolve(name);
    if (!address) return tl::unexpected{address.error()};
    if (const Result<size_t> most = route_mtu(*address); mtu > kUsualMtu && most && mtu > *most)
      return fail("--mtu: the route to {} takes packets of {} bytes at most", name, *most);
    list.all.push_back({name, *address});
  }
  return list;
}

std::vector<HostIndex> lay_out(const Cast& cast, size_t hosts) {
  std::map<RegionIndex, size_t> sizes;
  for (const PeerSpec& peer : cast.peers) ++sizes[peer.region];
  if (hosts - 1 > sizes.size()) {
    std::vector<HostIndex> layout = spread_over_hosts(cast, hosts - 1);
    for (HostIndex& host : layout) ++host;
    return layout;
  }

  std::vector<std::pair<RegionIndex, size_t>> largest_first{sizes.begin(), sizes.end()};
  std::ranges::stable_sort(largest_first, std::greater{}, [](const auto& region) { return region.second; });

  std::vector<size_t> loads(hosts);
  std::map<RegionIndex, HostIndex> homes;
  for (const auto& [region, size] : largest_first) {
    const auto lightest = std::min_element(loads.rbegin(), loads.rend());
    *lightest += size;
    homes[region] = static_cast<HostIndex>(&*lightest - loads.data());
  }
  std::vector<HostIndex> layout;
  for (const PeerSpec& peer : cast.peers) layout.push_back(homes[peer.region]);
  return layout;
}

std::vector<PeerIndex> peers_on(HostIndex host, const std::vector<HostIndex>& layout) {
  std::vector<PeerIndex> peers;
  for (PeerIndex peer = 0; peer < layout.size(); ++peer) {
    if (layout[peer] == host) peers.push_back(peer);
  }
  return peers;
}

}  // namespace tidemesh::lab
