#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"

namespace tidemesh {

// Those of every interface that is up, loopback too. Their ports mean nothing.
std::vector<Address> interface_addresses();

// That of the default IPv4 router, as in "02:00:5e:10:00:01". Nothing is sent to learn it.
std::optional<std::string> router_hardware_address();

}  // namespace tidemesh
