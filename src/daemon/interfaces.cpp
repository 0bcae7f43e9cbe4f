#include "daemon/interfaces.h"

#include <algorithm>
#include <tuple>

#include "platform/inet.h"
#include "platform/socket_address.h"

namespace tidemesh {
namespace {

constexpr size_t kMaxAddresses = 4;

Scope scope_of_v4(uint32_t ip) {
  const auto within = [ip](uint32_t a, uint32_t b, int bits) {
    return (ip ^ (a << 24 | b << 16)) >> (32 - bits) == 0;
  };
  if (within(127, 0, 8) || ip == 0) return Scope::machine;
  // RFC 1918, carrier-grade NAT, and link-local.
  const bool inside = within(10, 0, 8) || within(172, 16, 12) || within(192, 168, 16) ||
                      within(100, 64, 10) || within(169, 254, 16);
  return inside ? Scope::network : Scope::internet;
}

// Set aside for examples, so only a default route leads there.
constexpr uint32_t kAnyIpv4Host = 0xc0000201;
constexpr Address kAnyIpv6Host{{0x20, 0x01, 0x0d, 0xb8, 0xff, 0xff, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}, 9};

}  // namespace

Scope scope_of(const Address& address) {
  if (address.is_v4()) return scope_of_v4(address.v4_ip());
  if ((address.ip[0] & 0xe0) == 0x20) return Scope::internet;
  // A link-local address is no use without its interface's name, which another machine does not know.
  return (address.ip[0] & 0xfe) == 0xfc ? Scope::network : Scope::machine;
}

std::vector<Address> addresses_of(const Address& bound) {
  if (!is_any(bound)) return {bound};
  std::vector<InterfaceAddress> all = interface_addresses();
  std::erase_if(all, [&](const InterfaceAddress& own) {
    return scope_of(own.address) == Scope::machine || (bound.is_v4() && !own.address.is_v4());
  });
  return choose_addresses(std::move(all), source_towards(Address::v4(kAnyIpv4Host, 9)), bound.port);
}

std::vector<Address> choose_addresses(std::vector<InterfaceAddress> all,
                                      const std::optional<Address>& outgoing, uint16_t port) {
  const auto is_outgoing = [&](const Address& own) { return outgoing && own.has_ip_of(*outgoing); };
  std::ranges::stable_sort(all, std::greater{}, [&](const InterfaceAddress& own) {
    const Address& address = own.address;
    return std::tuple{scope_of(address), address.is_v4(), own.has_router, own.is_hardware,
                      is_outgoing(address)};
  });
  // Each kind serves other people, so the best of each comes before the second of any: the internet's two
  // families, the LAN, and then a VPN that has the default route.
  std::vector<Address> found, rest;
  for (const InterfaceAddress& own : all) {
    const auto is_alike = [&](const Address& other) {
      return scope_of(other) == scope_of(own.address) && other.is_v4() == own.address.is_v4();
    };
    const bool leads = is_outgoing(own.address) || std::ranges::none_of(found, is_alike);
    (leads ? found : rest).push_back({own.address.ip, port});
  }
  found.insert(found.end(), rest.begin(), rest.end());
  if (found.size() > kMaxAddresses) found.resize(kMaxAddresses);
  if (found.empty()) found.push_back(Address::v4(INADDR_LOOPBACK, port));
  return found;
}

bool has_only_ipv6() { return !source_towards(Address::v4(kAnyIpv4Host, 9)) && source_towards(kAnyIpv6Host); }

bool could_use_mapping(const std::vector<Address>& addresses) {
  return std::ranges::any_of(addresses,
                             [](const Address& a) { return a.is_v4() && scope_of(a) == Scope::network; });
}

}  // namespace tidemesh
