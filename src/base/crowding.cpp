#include "base/crowding.h"

#include <algorithm>

namespace tidemesh {
namespace {

// How many of the 16 bytes name each network: /16, /24 and the address, or /32, /48, /56 and /64.
constexpr Crowding::Counts kBytesOfV4{14, 15, 16, 16};
constexpr Crowding::Counts kBytesOfV6{4, 6, 7, 8};

Address network_of(Address address, size_t level) {
  const int bytes = (address.is_v4() ? kBytesOfV4 : kBytesOfV6)[level];
  std::fill(address.ip.begin() + bytes, address.ip.end(), 0);
  address.port = 0;
  return address;
}

}  // namespace

void Crowding::add(const Address& address) {
  for (size_t level = 0; level < networks_.size(); ++level) ++networks_[level][network_of(address, level)];
}

void Crowding::remove(const Address& address) {
  for (size_t level = 0; level < networks_.size(); ++level) {
    const Address network = network_of(address, level);
    if (--networks_[level][network] <= 0) networks_[level].erase(network);
  }
}

Crowding::Counts Crowding::around(const Address& address) const {
  Counts counts{};
  for (size_t level = 0; level < networks_.size(); ++level) {
    const auto found = networks_[level].find(network_of(address, level));
    if (found != networks_[level].end()) counts[level] = found->second;
  }
  return counts;
}

}  // namespace tidemesh
