#include "platform/network.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <fstream>

#include "base/text.h"
#include "platform/socket_address.h"

namespace tidemesh {

std::vector<Address> interface_addresses() {
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return {};
  std::vector<Address> found;
  for (const ifaddrs* entry = interfaces; entry; entry = entry->ifa_next) {
    const int family =
        entry->ifa_addr && (entry->ifa_flags & IFF_RUNNING) ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if (family == AF_INET || family == AF_INET6) found.push_back(to_address(*entry->ifa_addr));
  }
  freeifaddrs(interfaces);
  return found;
}

std::optional<std::string> router_hardware_address() {
  for (const auto& route : read_table(std::ifstream{"/proc/net/route"})) {
    if (route.size() < 3 || route[1] != "00000000") continue;
    const auto router = static_cast<in_addr_t>(std::strtoul(route[2].c_str(), nullptr, 16));
    for (const auto& entry : read_table(std::ifstream{"/proc/net/arp"})) {
      const bool complete = entry.size() >= 4 && entry[2] != "0x0";
      if (complete && inet_addr(entry[0].c_str()) == router) return entry[3];
    }
  }
  return std::nullopt;
}

}  // namespace tidemesh
