#include "platform/sockets.h"

#include <algorithm>

#include "platform/clock.h"
#include "platform/socket_address.h"
#include "platform/windows/local_port.h"
#include "platform/windows/win32.h"

namespace tidemesh {
namespace {

Fd open_socket(int family, int type) {
  static WSADATA winsock;
  [[maybe_unused]] static const int started = WSAStartup(MAKEWORD(2, 2), &winsock);
  return Fd{static_cast<int>(
      WSASocketW(family, type, 0, nullptr, 0, WSA_FLAG_OVERLAPPED | WSA_FLAG_NO_HANDLE_INHERIT))};
}

void never_block(const Fd& fd) {
  u_long on = 1;
  if (fd) ioctlsocket(fd.get(), FIONBIO, &on);
}

// Anything but a pipe that is open and empty.
bool input_is_ready() {
  DWORD waiting = 0;
  return !PeekNamedPipe(GetStdHandle(STD_INPUT_HANDLE), nullptr, 0, nullptr, &waiting, nullptr) ||
         waiting > 0;
}

void poll_sockets(std::span<Awaited> awaited, Duration longest) {
  std::vector<WSAPOLLFD> polled;
  for (const Awaited& each : awaited) {
    if (each.fd != kStandardInput)
      polled.push_back(
          {static_cast<SOCKET>(each.fd), static_cast<short>(POLLIN | (each.to_write ? POLLOUT : 0))});
  }
  WSAPoll(polled.data(), polled.size(), std::chrono::ceil<std::chrono::milliseconds>(longest).count());
  auto result = polled.begin();
  for (Awaited& each : awaited)
    each.ready = each.fd == kStandardInput ? input_is_ready() : result++->revents != 0;
}

}  // namespace

void Fd::close_descriptor(int fd) { closesocket(fd); }

std::string errno_text() {
  const int error = static_cast<int>(GetLastError());
  return fmt::format("error {}: {}", error, std::system_category().message(error));
}

bool fits_a_socket(const std::filesystem::path&) { return true; }

Result<Fd> connect_locally(const std::filesystem::path& path) {
  const auto open = [&](DWORD sharing) {
    return own(CreateFileW(path.c_str(), GENERIC_READ, sharing, nullptr, OPEN_EXISTING, 0, nullptr));
  };
  // A listener keeps the file open for writing. After a power cut the port in it may be anybody's.
  if (open(FILE_SHARE_READ)) return fail("it has stopped");
  const OwnedHandle file = open(FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE);
  LocalPort local;
  DWORD size = 0;
  if (!file || !ReadFile(file.get(), &local, sizeof local, &size, nullptr)) return fail("{}", errno_text());
  if (size != sizeof local || local.mark != LocalPort::kMark) return fail("that is another kind of file");

  Fd fd = open_socket(AF_INET, SOCK_STREAM);
  const SocketAddress address = to_socket_address(Address::v4(INADDR_LOOPBACK, local.port), AF_INET);
  if (!fd || connect(fd.get(), &address.any, sizeof address) != 0 || send_some(fd.get(), local.password) < 0)
    return fail("{}", errno_text());
  set_socket_option(fd, IPPROTO_TCP, TCP_NODELAY, 1);
  never_block(fd);
  return fd;
}

Fd open_udp(int family) {
  Fd fd = open_socket(family, SOCK_DGRAM);
  never_block(fd);
  return fd;
}

bool set_socket_option(const Fd& socket, int level, int name, int value) {
  return setsockopt(socket.get(), level, name, reinterpret_cast<const char*>(&value), sizeof value) == 0;
}

ptrdiff_t send_some(int socket, ByteView bytes) {
  return send(socket, reinterpret_cast<const char*>(bytes.data()), static_cast<int>(bytes.size()), 0);
}

ptrdiff_t receive_some(int socket, MutableBytes room) {
  return recv(socket, reinterpret_cast<char*>(room.data()), static_cast<int>(room.size()), 0);
}

bool would_block() { return WSAGetLastError() == WSAEWOULDBLOCK; }

// The refusal comes as an error to the next read.
bool send_if_heard(int socket, ByteView datagram) {
  std::array<uint8_t, 1> unused;
  const bool failed = send_some(socket, datagram) < 0 || receive_some(socket, unused) < 0;
  return !failed || (WSAGetLastError() != WSAECONNRESET && WSAGetLastError() != WSAECONNREFUSED);
}

void wait_for(std::span<Awaited> awaited, Duration longest) {
  if (std::ranges::find(awaited, kStandardInput, &Awaited::fd) == awaited.end())
    return poll_sockets(awaited, longest);
  // Nothing waits for a pipe and a socket at once, so they are looked at in turn.
  const Duration until = steady_now() + longest;
  poll_sockets(awaited, 0s);
  while (std::ranges::none_of(awaited, &Awaited::ready) && steady_now() < until) poll_sockets(awaited, 1ms);
}

}  // namespace tidemesh
