#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"

namespace tidemesh {

struct InterfaceAddress {
  Address address;           // its port means nothing
  bool is_hardware = false;  // a network card's, not a tunnel's or a bridge's for containers
  bool has_router = false;   // it is on a shared network, on which some IPv4 route has its next hop
};
// Those of every interface that is up, loopback too.
std::vector<InterfaceAddress> interface_addresses();

// The address that the system would send from, with no port. Nothing if it has no route there.
std::optional<Address> source_towards(const Address& peer);

// That of the default IPv4 router, as in "02:00:5e:10:00:01". Nothing is sent to learn it.
std::optional<std::string> router_hardware_address();

}  // namespace tidemesh
