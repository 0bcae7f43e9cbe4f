#include "platform/network.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/text.h"
#include "platform/socket_address.h"

namespace tidemesh {

std::vector<InterfaceAddress> interface_addresses() {
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return {};
  const auto routes = read_table(std::ifstream{"/proc/net/route"});
  std::vector<InterfaceAddress> found;
  for (const ifaddrs* entry = interfaces; entry; entry = entry->ifa_next) {
    const int family =
        entry->ifa_addr && (entry->ifa_flags & IFF_RUNNING) ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && family != AF_INET6) continue;
    const std::string name = entry->ifa_name;
    const auto has_next_hop = [&](const auto& route) {
      return route.size() >= 3 && route[0] == name && route[2] != "00000000";
    };
    found.push_back({to_address(*entry->ifa_addr),
                     access(("/sys/class/net/" + name + "/device").c_str(), F_OK) == 0,
                     !(entry->ifa_flags & IFF_POINTOPOINT) && std::ranges::any_of(routes, has_next_hop)});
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
