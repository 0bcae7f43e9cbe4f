#include "platform/udp_socket.h"

#include "platform/asio.h"

#include <mswsock.h>

#include <mutex>
#include <thread>

#include "platform/clock.h"
#include "platform/socket_address.h"
#include "platform/sockets.h"

namespace tidemesh {
namespace {

constexpr int kBufferBytes = 4 << 20;
constexpr size_t kSlots = 2048;           // about a second of a full call
constexpr Duration kStopPatience = 50ms;  // how long the reader may overlook that the socket is closing

}  // namespace

// Windows stamps datagrams only if an administrator has set the network card up for it. So a thread that does
// nothing else reads them as they come, stamps them, and leaves them in a ring for the node's next turn.
struct UdpSocket::State {
  struct Slot {
    Arrival arrival;
    std::array<uint8_t, kMaxDatagramBytes> bytes;
  };

  explicit State(int socket) : fd(socket) {}

  bool is_full() const { return filled - freed == kSlots; }

  // With the mutex held.
  void read_what_waits() {
    // An error is spent by reading it: a datagram that was too long, or word that a peer cannot be reached.
    for (size_t tries = 0; tries < kBatch && !is_full(); ++tries) {
      Slot& slot = ring[filled % kSlots];
      SocketAddress from;
      socklen_t from_size = sizeof from;
      const int size = recvfrom(fd, reinterpret_cast<char*>(slot.bytes.data()), kMaxDatagramBytes, 0,
                                &from.any, &from_size);
      if (size < 0 && would_block()) return;
      if (size < 0) continue;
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
  while (count < kBatch && state.given < state.filled)
    state.arrivals[count++] = state.ring[state.given++ % kSlots].arrival;
  return std::span{state.arrivals}.first(count);
}

void UdpSocket::send(std::span<const Datagram> datagrams) {
  for (const Datagram& datagram : datagrams) {
    if (family_ == AF_INET && !datagram.to.is_v4()) continue;
    const SocketAddress to = to_socket_address(datagram.to, family_);
    sendto(fd(), reinterpret_cast<const char*>(datagram.bytes.data()), static_cast<int>(datagram.size), 0,
           &to.any, sizeof to);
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
