#include "daemon/interfaces.h"

#include <algorithm>

#include "platform/inet.h"
#include "platform/network.h"
#include "platform/socket_address.h"
#include "platform/sockets.h"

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

bool is_any(const Address& address) {
  return address.is_v4() ? address.v4_ip() == 0 : address.ip == Address{}.ip;
}

// The one from which IPv4 would leave for the internet. Connecting a UDP socket sends nothing.
std::optional<Address> outgoing_address() {
  const Fd socket = open_udp(AF_INET);
  SocketAddress address = to_socket_address(Address::v4(0xc0000201, 9), AF_INET);  // set aside for examples
  socklen_t size = sizeof address.v4;
  if (!socket || connect(socket.get(), &address.any, size) != 0 ||
      getsockname(socket.get(), &address.any, &size) != 0)
    return std::nullopt;
  return to_address(address.any);
}

}  // namespace

Scope scope_of(const Address& address) {
  if (address.is_v4()) return scope_of_v4(address.v4_ip());
  if ((address.ip[0] & 0xe0) == 0x20) return Scope::internet;
  // A link-local address is no use without its interface's name, which another machine does not know.
  return (address.ip[0] & 0xfe) == 0xfc ? Scope::network : Scope::machine;
}

std::vector<Address> addresses_of(const Address& bound) {
  if (!is_any(bound)) return {bound};
  std::vector<Address> found;
  for (const Address& own : interface_addresses()) {
    if (scope_of(own) != Scope::machine && (own.is_v4() || !bound.is_v4()))
      found.push_back({own.ip, bound.port});
  }

  // The LAN's comes before those of containers and virtual machines.
  const std::optional<Address> outgoing = outgoing_address();
  std::ranges::stable_sort(found, std::greater{}, [&](const Address& a) {
    return std::tuple{scope_of(a), a.is_v4(), outgoing && a.has_ip_of(*outgoing)};
  });
  // A machine may have many IPv6 addresses, and some peers have no IPv6: keep a place for IPv4.
  const auto v4 = std::ranges::find_if(found, &Address::is_v4);
  if (v4 != found.end() && v4 - found.begin() > 1) std::rotate(found.begin() + 1, v4, v4 + 1);
  if (found.size() > kMaxAddresses) found.resize(kMaxAddresses);
  if (found.empty()) found.push_back(Address::v4(INADDR_LOOPBACK, bound.port));
  return found;
}

bool could_use_mapping(const std::vector<Address>& addresses) {
  return std::ranges::any_of(addresses,
                             [](const Address& a) { return a.is_v4() && scope_of(a) == Scope::network; });
}

}  // namespace tidemesh
