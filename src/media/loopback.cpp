#include "media/loopback.h"

#include <netinet/in.h>
#include <sys/socket.h>

namespace tidemesh::media {
namespace {

constexpr int kReceiveBufferBytes = 2 << 20;  // the largest key frame comes as one burst of packets

bool attach(int fd, int (*how)(int, const sockaddr*, socklen_t), uint16_t port) {
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return how(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

}  // namespace

LoopbackSocket::LoopbackSocket() : fd_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {}

Result<LoopbackSocket> LoopbackSocket::listening_on(uint16_t port) {
  LoopbackSocket result;
  if (!attach(result.fd(), bind, port))
    return fail("cannot listen on port {} ({}); choose another", port, errno_text());
  setsockopt(result.fd(), SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes, sizeof kReceiveBufferBytes);
  return result;
}

Result<LoopbackSocket> LoopbackSocket::sending_to(uint16_t port) {
  LoopbackSocket result;
  if (!attach(result.fd(), connect, port))
    return fail("cannot send to port {} ({}); choose another", port, errno_text());
  return result;
}

std::optional<ByteView> LoopbackSocket::receive(MutableBytes buffer) {
  const ssize_t count = recv(fd(), buffer.data(), buffer.size(), 0);
  if (count < 0) return std::nullopt;
  return buffer.first(static_cast<size_t>(count));
}

bool LoopbackSocket::send(ByteView datagram) {
  int error = ::send(fd(), datagram.data(), datagram.size(), 0) < 0 ? errno : 0;
  socklen_t size = sizeof error;
  if (error == 0) getsockopt(fd(), SOL_SOCKET, SO_ERROR, &error, &size);
  return error != ECONNREFUSED;
}

}  // namespace tidemesh::media
