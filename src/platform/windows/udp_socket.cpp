#include "platform/udp_socket.h"

#include "platform/asio.h"

#include <mswsock.h>

#include <mutex>
#include <thread>

#include "base/check.h"
#include "platform/clock.h"
#include "platform/socket_address.h"
#include "platform/sockets.h"

namespace tidemesh {
namespace {

constexpr size_t kSlots = 2048;           // about a second of a full call
constexpr Duration kStopPatience = 50ms;  // how long the reader may overlook that the socket is closing

// Headers and data are aligned to a pointer's size.
struct Control {
  alignas(WSACMSGHDR) std::array<char, 2 * (sizeof(WSACMSGHDR) + sizeof(IN6_PKTINFO) + 4)> bytes{};
};

LPFN_WSARECVMSG find_receive_function(int socket) {
  GUID name = WSAID_WSARECVMSG;
  LPFN_WSARECVMSG function = nullptr;
  DWORD size = 0;
  TM_CHECK(WSAIoctl(socket, SIO_GET_EXTENSION_FUNCTION_POINTER, &name, sizeof name, &function,
                    sizeof function, &size, nullptr, nullptr) == 0);
  return function;
}

// Even an IPv6 socket speaks of IPv4 datagrams at the level of IPv4.
std::optional<Address> asked_address(WSAMSG& header) {
  for (WSACMSGHDR* control = WSA_CMSG_FIRSTHDR(&header); control;
       control = WSA_CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_PKTINFO)
      return Address::v4(ntohl(reinterpret_cast<IN_PKTINFO*>(WSA_CMSG_DATA(control))->ipi_addr.s_addr), 0);
    if (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_PKTINFO)
      return Address{
          std::to_array(reinterpret_cast<IN6_PKTINFO*>(WSA_CMSG_DATA(control))->ipi6_addr.s6_addr)};
  }
  return std::nullopt;
}

WSABUF name_source(Control& room, const Address& source) {
  const auto write = [&](int level, int type, const auto& info) {
    auto* control = new (room.bytes.data()) WSACMSGHDR{WSA_CMSG_LEN(sizeof info), level, type};
    std::memcpy(WSA_CMSG_DATA(control), &info, sizeof info);
    return WSABUF{static_cast<ULONG>(WSA_CMSG_SPACE(sizeof info)), room.bytes.data()};
  };
  const SocketAddress own = to_socket_address(source, source.is_v4() ? AF_INET : AF_INET6);
  return source.is_v4() ? write(IPPROTO_IP, IP_PKTINFO, IN_PKTINFO{own.v4.sin_addr})
                        : write(IPPROTO_IPV6, IPV6_PKTINFO, IN6_PKTINFO{own.v6.sin6_addr});
}

}  // namespace

// Windows stamps datagrams only if an administrator has set the network card up for it. So a thread that does
// nothing else reads them as they come, stamps them, and leaves them in a ring for the node's next turn.
struct UdpSocket::State {
  struct Slot {
    Arrival arrival;
    std::optional<Address> asked;
    std::array<uint8_t, kLargestReceived> bytes;
  };

  explicit State(int socket) : fd(socket) {}

  bool is_full() const { return filled - freed == kSlots; }

  // With the mutex held.
  void read_what_waits() {
    // An error is spent by reading it: a datagram that was too long, or word that a peer cannot be reached.
    for (size_t tries = 0; tries < kBatch && !is_full(); ++tries) {
      Slot& slot = ring[filled % kSlots];
      SocketAddress from;
      Control control;
      WSABUF room{kLargestReceived, reinterpret_cast<char*>(slot.bytes.data())};
      WSAMSG header{&from.any, sizeof from, &room, 1, {sizeof control, control.bytes.data()}};
      DWORD size = 0;
      if (receive_message(fd, &header, &size, nullptr, nullptr) != 0) {
        if (would_block()) return;
        continue;
      }
      slot.asked = asked_address(header);
      slot.arrival = {to_address(from.any), host_now(), MutableBytes{slot.bytes}.first(size)};
      ++filled;
    }
  }

  // With the mutex held.
  void tell_watcher() {
    if (on_readable && filled > given) asio::post(*io, std::exchange(on_readable, nullptr));
  }

  void keep_reading(std::stop_token stop) {
    SetThreadPriority(GetCurrentThread(), THREAD_PRIORITY_TIME_CRITICAL);
    while (!stop.stop_requested()) {
      Awaited socket{fd};
      wait_for({&socket, 1}, kStopPatience);
      std::unique_lock lock{mutex};
      if (socket.ready) read_what_waits();
      tell_watcher();
      if (!is_full()) continue;
      lock.unlock();
      std::this_thread::sleep_for(1ms);  // the rest waits in the socket
    }
  }

  const int fd;
  const LPFN_WSARECVMSG receive_message = find_receive_function(fd);
  std::mutex mutex;
  std::array<Slot, kSlots> ring;
  size_t filled = 0, given = 0, freed = 0;  // counts of slots; the node has those between the last two
  std::array<Arrival, kBatch> arrivals;
  asio::io_context* io = nullptr;
  std::function<void()> on_readable;
  std::jthread reader{[this](std::stop_token stop) { keep_reading(stop); }};
};

void UdpSocket::set_options(const Fd& fd) {
  set_socket_option(fd, SOL_SOCKET, SO_EXCLUSIVEADDRUSE, 1);
  set_socket_option(fd, SOL_SOCKET, SO_RCVBUF, kBufferBytes);
  set_socket_option(fd, SOL_SOCKET, SO_SNDBUF, kBufferBytes);
  DWORD report_closed_ports = false, unused;
  WSAIoctl(fd.get(), SIO_UDP_CONNRESET, &report_closed_ports, sizeof report_closed_ports, nullptr, 0, &unused,
           nullptr, nullptr);
}

void UdpSocket::report_asked_addresses(const Fd& fd, int family) {
  set_socket_option(fd, IPPROTO_IP, IP_PKTINFO, 1);
  if (family == AF_INET6) set_socket_option(fd, IPPROTO_IPV6, IPV6_PKTINFO, 1);
}

bool UdpSocket::port_was_taken() {
  return WSAGetLastError() == WSAEADDRINUSE || WSAGetLastError() == WSAEACCES;
}

UdpSocket::UdpSocket(Fd fd, int family, const Address& bound)
    : fd_(std::move(fd)), family_(family), bound_(bound), state_(std::make_unique<State>(fd_.get())) {}

UdpSocket::UdpSocket(UdpSocket&&) noexcept = default;
UdpSocket::~UdpSocket() = default;

std::span<const UdpSocket::Arrival> UdpSocket::receive() {
  State& state = *state_;
  const std::lock_guard lock{state.mutex};
  state.freed = state.given;
  // After the whole process has stalled, this thread may run before the reader.
  if (state.filled - state.given < kBatch) state.read_what_waits();
  size_t count = 0;
  while (count < kBatch && state.given < state.filled) {
    const State::Slot& slot = state.ring[state.given++ % kSlots];
    const auto& [from, at, bytes] = slot.arrival;
    state.arrivals[count++] = {paths_.on_arrival(at, from, slot.asked), at, bytes};
  }
  return std::span{state.arrivals}.first(count);
}

void UdpSocket::send(std::span<const Datagram> datagrams) {
  const Instant now = host_now();
  for (const Datagram& datagram : datagrams) {
    const UdpPaths::Path path = paths_.path_to(now, datagram.to);
    if (family_ == AF_INET && !path.to.is_v4()) continue;
    SocketAddress to = to_socket_address(path.to, family_);
    WSABUF bytes{static_cast<ULONG>(datagram.size),
                 reinterpret_cast<char*>(const_cast<uint8_t*>(datagram.bytes.data()))};
    if (path.from) {
      Control control;
      WSAMSG header{&to.any, sizeof to, &bytes, 1, name_source(control, *path.from)};
      DWORD sent = 0;
      if (WSASendMsg(fd(), &header, 0, &sent, nullptr, nullptr) == 0 || would_block()) continue;
      paths_.forget(path.to);
    }
    sendto(fd(), bytes.buf, static_cast<int>(bytes.len), 0, &to.any, sizeof to);
  }
}

void UdpSocket::watch(asio::io_context& io, std::function<void()> on_readable) {
  const std::lock_guard lock{state_->mutex};
  state_->io = &io;
  state_->on_readable = std::move(on_readable);
  state_->tell_watcher();
}

void UdpSocket::stop_watching() {
  const std::lock_guard lock{state_->mutex};
  state_->on_readable = nullptr;
}

}  // namespace tidemesh
