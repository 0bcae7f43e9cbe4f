#include "platform/network.h"

#include "platform/windows/win32.h"

#include <fmt/format.h>
#include <iphlpapi.h>

#include <algorithm>
#include <span>

#include "platform/socket_address.h"

namespace tidemesh {

std::vector<InterfaceAddress> interface_addresses() {
  MIB_UNICASTIPADDRESS_TABLE* table = nullptr;
  if (GetUnicastIpAddressTable(AF_UNSPEC, &table) != NO_ERROR) return {};
  std::vector<NET_IFINDEX> routed;
  if (MIB_IPFORWARD_TABLE2* routes = nullptr; GetIpForwardTable2(AF_INET, &routes) == NO_ERROR) {
    for (const MIB_IPFORWARD_ROW2& route : std::span{routes->Table, routes->NumEntries}) {
      if (route.NextHop.Ipv4.sin_addr.s_addr != 0) routed.push_back(route.InterfaceIndex);
    }
    FreeMibTable(routes);
  }
  std::vector<InterfaceAddress> found;
  for (const MIB_UNICASTIPADDRESS_ROW& row : std::span{table->Table, table->NumEntries}) {
    // An adapter that is not connected keeps its addresses, but in another state.
    if (row.DadState != IpDadStatePreferred) continue;
    MIB_IF_ROW2 adapter{.InterfaceLuid = row.InterfaceLuid};
    GetIfEntry2(&adapter);
    const bool is_shared = adapter.Type == IF_TYPE_ETHERNET_CSMACD || adapter.Type == IF_TYPE_IEEE80211;
    found.push_back({to_address(reinterpret_cast<const sockaddr&>(row.Address)),
                     adapter.InterfaceAndOperStatusFlags.HardwareInterface != 0,
                     is_shared && std::ranges::count(routed, row.InterfaceIndex) > 0});
  }
  FreeMibTable(table);
  return found;
}

std::optional<std::string> router_hardware_address() {
  MIB_IPFORWARDROW route;
  MIB_IPNET_TABLE2* table = nullptr;
  if (GetBestRoute(0, 0, &route) != NO_ERROR || GetIpNetTable2(AF_INET, &table) != NO_ERROR)
    return std::nullopt;
  std::optional<std::string> found;
  for (const MIB_IPNET_ROW2& row : std::span{table->Table, table->NumEntries}) {
    if (row.Address.Ipv4.sin_addr.s_addr == route.dwForwardNextHop && row.State > NlnsIncomplete)
      found =
          fmt::format("{:02x}", fmt::join(std::span{row.PhysicalAddress, row.PhysicalAddressLength}, ":"));
  }
  FreeMibTable(table);
  return found;
}

}  // namespace tidemesh
