#include "platform/network.h"

#include "platform/socket_address.h"
#include "platform/sockets.h"

namespace tidemesh {

// Connecting a UDP socket sends nothing.
std::optional<Address> source_towards(const Address& peer) {
  const int family = peer.is_v4() ? AF_INET : AF_INET6;
  const Fd socket = open_udp(family);
  SocketAddress address = to_socket_address(peer, family);
  socklen_t size = peer.is_v4() ? sizeof address.v4 : sizeof address.v6;
  if (!socket || connect(socket.get(), &address.any, size) != 0 ||
      getsockname(socket.get(), &address.any, &size) != 0)
    return std::nullopt;
  return Address{to_address(address.any).ip};
}

}  // namespace tidemesh
