#pragma once

#include <string>
#include <vector>

#include "base/address.h"
#include "scenario/placement.h"

namespace tidemesh::lab {

// It keeps true time, gathers the record and judges it.
inline constexpr HostIndex kFirstHost = 0;
inline constexpr uint16_t kUsualHostPort = 7390;
inline constexpr size_t kUsualMtu = 1500;
inline constexpr size_t kLargestMtu = UINT16_MAX;

struct HostList {
  struct Host {
    std::string name;
    Address address;  // for both TCP and UDP
  };
  std::vector<Host> all;
  HostIndex own = 0;
  size_t mtu = kUsualMtu;       // of the packets that this host sends to the others
  bool shares_packets = false;  // datagrams wait a little for others that go the same way
};

// Each name is NAME or NAME:PORT, and must have an IPv4 address. An `mtu` above the usual must fit the route
// to it.
Result<HostList> resolve_hosts(const std::vector<std::string>& names, HostIndex own, size_t mtu);

// The host of each peer. The first host has other work, so it is served last, and gets no peers if there are
// more hosts than regions. Regions stay whole unless that would leave another host idle.
std::vector<HostIndex> lay_out(const Cast& cast, size_t hosts);
std::vector<PeerIndex> peers_on(HostIndex host, const std::vector<HostIndex>& layout);

}  // namespace tidemesh::lab
