#include "platform/udp_socket.h"

#include "base/check.h"
#include "platform/clock.h"
#include "platform/socket_address.h"
#include "platform/sockets.h"

namespace tidemesh {

Result<UdpSocket> UdpSocket::open(const std::optional<Address>& address) {
  const std::vector<Address> choices =
      address ? std::vector{*address}
              : std::vector{Address{.port = kUsualPort}, Address::v4(0, kUsualPort), Address{},
                            Address::v4(0, 0)};
  Error error;
  for (const Address& choice : choices) {
    const int family = choice.is_v4() ? AF_INET : AF_INET6;
    Fd fd = open_udp(family);
    if (fd && family == AF_INET6) set_socket_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    if (fd) set_options(fd);
    if (fd && is_any(choice)) report_asked_addresses(fd, family);
    SocketAddress own = to_socket_address(choice, family);
    socklen_t size = sizeof own;
    if (fd && bind(fd.get(), &own.any, size) == 0) {
      TM_CHECK(getsockname(fd.get(), &own.any, &size) == 0);
      return UdpSocket{std::move(fd), family, to_address(own.any)};
    }
    const char* advice = port_was_taken() ? "stop what uses that port, or choose another with --listen"
                                          : "give --listen an address of this machine and a port above 1023";
    const std::string reason = errno_text();
    error = {fmt::format("cannot listen on {} ({}); {}", choice.to_string(), reason, advice)};
  }
  return tl::unexpected{error};
}

void UdpSocket::send_from_fresh_port(const Datagram& datagram) {
  const UdpPaths::Path path = paths_.path_to(host_now(), datagram.to);
  const Fd fd = open_udp(family_);
  if (!fd || (family_ == AF_INET && !path.to.is_v4())) return;
  if (family_ == AF_INET6) set_socket_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  const SocketAddress own = to_socket_address({path.from.value_or(bound_).ip, 0}, family_);
  const SocketAddress to = to_socket_address(path.to, family_);
  if (bind(fd.get(), &own.any, sizeof own) != 0) return;
  sendto(fd.get(), reinterpret_cast<const char*>(datagram.bytes.data()), static_cast<uint16_t>(datagram.size),
         0, &to.any, sizeof to);
}

}  // namespace tidemesh
