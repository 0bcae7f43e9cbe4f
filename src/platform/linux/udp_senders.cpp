#include "platform/linux/udp_senders.h"

#include <linux/filter.h>
#include <poll.h>

#include "platform/socket_address.h"
#include "platform/sockets.h"

namespace tidemesh {
namespace {

int option_of(const Fd& socket, int level, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  getsockopt(socket.get(), level, name, &value, &size);
  return value;
}

// Of the sockets that share a port, the first gets all that arrives.
bool receive_only_at(const Fd& first) {
  sock_filter take_first = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &take_first};
  return setsockopt(first.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) == 0;
}

}  // namespace

bool UdpSenders::turn_from_full(const Fd& first) {
  for (size_t tried = 0; tried < spares_.size(); ++tried) {
    place_ = (place_ + 1) % (spares_.size() + 1);
    pollfd room{.fd = current(first), .events = POLLOUT};
    if (poll(&room, 1, 0) == 1) return true;
  }
  if (spares_.size() + 1 == kMost || !open_spare(first)) return false;
  place_ = spares_.size();
  return true;
}

// The first is made shareable only now, so that a second node is still refused the port.
bool UdpSenders::open_spare(const Fd& first) {
  SocketAddress own{};
  socklen_t size = sizeof own;
  if (getsockname(first.get(), &own.any, &size) != 0) return false;
  Fd spare = open_udp(own.any.sa_family);
  if (!spare) return false;
  if (own.any.sa_family == AF_INET6) set_socket_option(spare, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set_socket_option(spare, IPPROTO_IP, IP_MTU_DISCOVER, option_of(first, IPPROTO_IP, IP_MTU_DISCOVER));
  // The kernel doubles what it is given.
  set_socket_option(spare, SOL_SOCKET, SO_SNDBUF, option_of(first, SOL_SOCKET, SO_SNDBUF) / 2);
  if (!set_socket_option(first, SOL_SOCKET, SO_REUSEPORT, 1) ||
      !set_socket_option(spare, SOL_SOCKET, SO_REUSEPORT, 1) || bind(spare.get(), &own.any, size) != 0 ||
      !receive_only_at(first))
    return false;
  spares_.push_back(std::move(spare));
  return true;
}

bool UdpSenders::allow_fragments(const Fd& first) {
  for (const Fd& spare : spares_) set_socket_option(spare, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_WANT);
  return set_socket_option(first, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_WANT);
}

}  // namespace tidemesh
