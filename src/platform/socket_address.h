#pragma once

#include <cstring>

#include "base/address.h"
#include "platform/inet.h"

namespace tidemesh {

// An address as the kernel takes and gives it, in either family.
union SocketAddress {
  sockaddr any;
  sockaddr_in v4;
  sockaddr_in6 v6;
};

// Whether a socket that is bound to it takes what comes to any of the machine's addresses.
inline bool is_any(const Address& address) {
  return address.is_v4() ? address.v4_ip() == 0 : address.ip == Address{}.ip;
}

// `family` is the socket's: an IPv6 socket reaches IPv4 through mapped addresses.
inline SocketAddress to_socket_address(const Address& address, int family) {
  SocketAddress out{.v6 = {AF_INET6, htons(address.port)}};
  if (family == AF_INET) {
    out.v4 = {AF_INET, htons(address.port)};
    out.v4.sin_addr.s_addr = htonl(address.v4_ip());
    return out;
  }
  std::memcpy(&out.v6.sin6_addr, address.ip.data(), address.ip.size());
  return out;
}

inline Address to_address(const sockaddr& any) {
  SocketAddress in;
  std::memcpy(&in, &any, any.sa_family == AF_INET ? sizeof in.v4 : sizeof in.v6);
  if (any.sa_family == AF_INET) return Address::v4(ntohl(in.v4.sin_addr.s_addr), ntohs(in.v4.sin_port));
  Address address{.port = ntohs(in.v6.sin6_port)};
  std::memcpy(address.ip.data(), &in.v6.sin6_addr, address.ip.size());
  return address;
}

}  // namespace tidemesh
