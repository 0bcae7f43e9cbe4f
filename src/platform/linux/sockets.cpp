#include "platform/sockets.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>

namespace tidemesh {

void Fd::close_descriptor(int fd) { close(fd); }

std::string errno_text() { return std::generic_category().message(errno); }

bool fits_a_socket(const std::filesystem::path& path) {
  return path.native().size() < sizeof(sockaddr_un::sun_path) - 1;
}

Result<Fd> connect_locally(const std::filesystem::path& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.native().copy(address.sun_path, sizeof address.sun_path - 1);
  Fd fd{socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (!fd || connect(fd.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0)
    return fail("{}", errno_text());
  return fd;
}

Fd open_udp(int family) { return Fd{socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)}; }

bool set_socket_option(const Fd& socket, int level, int name, int value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

ptrdiff_t send_some(int socket, ByteView bytes) {
  return send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
}

ptrdiff_t receive_some(int socket, MutableBytes room) {
  return recv(socket, room.data(), room.size(), MSG_DONTWAIT);
}

bool would_block() { return errno == EAGAIN || errno == EINTR; }

bool send_if_heard(int socket, ByteView datagram) {
  int error = send_some(socket, datagram) < 0 ? errno : 0;
  socklen_t size = sizeof error;
  if (error == 0) getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size);
  return error != ECONNREFUSED;
}

void wait_for(std::span<Awaited> awaited, Duration longest) {
  boost::container::small_vector<pollfd, 4> polled;
  for (const Awaited& each : awaited)
    polled.push_back({.fd = each.fd, .events = static_cast<short>(POLLIN | (each.to_write ? POLLOUT : 0))});
  poll(polled.data(), polled.size(),
       static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(longest).count()));
  for (size_t i = 0; i < awaited.size(); ++i) awaited[i].ready = polled[i].revents != 0;
}

}  // namespace tidemesh
