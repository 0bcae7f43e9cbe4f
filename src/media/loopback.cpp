#include "media/loopback.h"

#include "platform/socket_address.h"
#include "platform/sockets.h"

namespace tidemesh::media {
namespace {

bool attach(int fd, auto how, uint16_t port) {
  const SocketAddress address = to_socket_address(Address::v4(INADDR_LOOPBACK, port), AF_INET);
  return how(fd, &address.any, sizeof address.v4) == 0;
}

}  // namespace

LoopbackSocket::LoopbackSocket() : fd_(open_udp(AF_INET)) {}

Result<LoopbackSocket> LoopbackSocket::listening_on(uint16_t port) {
  LoopbackSocket result;
  if (!attach(result.fd(), bind, port))
    return fail("cannot listen on port {} ({}); choose another", port, errno_text());
  set_socket_option(result.fd_, SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes);
  return result;
}

Result<LoopbackSocket> LoopbackSocket::sending_to(uint16_t port) {
  LoopbackSocket result;
  if (!attach(result.fd(), connect, port))
    return fail("cannot send to port {} ({}); choose another", port, errno_text());
  return result;
}

std::optional<ByteView> LoopbackSocket::receive(MutableBytes buffer) {
  const ptrdiff_t count = recv(fd(), reinterpret_cast<char*>(buffer.data()),
                               static_cast<uint16_t>(std::min<size_t>(buffer.size(), UINT16_MAX)), 0);
  if (count < 0) return std::nullopt;
  return buffer.first(static_cast<size_t>(count));
}

bool LoopbackSocket::send(ByteView datagram) { return send_if_heard(fd(), datagram); }

}  // namespace tidemesh::media
