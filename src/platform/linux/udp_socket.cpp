#include "platform/udp_socket.h"

#include "platform/asio.h"

#include <boost/asio/posix/stream_descriptor.hpp>

#include "base/check.h"
#include "platform/clock.h"
#include "platform/linux/arrival_clock.h"
#include "platform/socket_address.h"
#include "platform/sockets.h"

namespace tidemesh {
namespace {

// The kernel charges about 2.3 KB a datagram and doubles this figure, so it holds a good second of a full
// call.
constexpr int kBufferBytes = 4 << 20;

std::optional<Duration> stamp_of(msghdr& header) {
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (!control || control->cmsg_type != SCM_TIMESTAMPNS) return std::nullopt;
  timespec stamp;
  std::memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
  return to_duration(stamp);
}

}  // namespace

struct UdpSocket::State {
  struct Slot {
    SocketAddress from;
    iovec vector;
    alignas(cmsghdr) uint8_t control[CMSG_SPACE(sizeof(timespec))];
    std::array<uint8_t, kMaxDatagramBytes> bytes;
  };

  // The kernel overwrites the lengths of the slots that it fills.
  void reset(size_t count) {
    for (size_t i = 0; i < count; ++i) {
      Slot& slot = slots[i];
      slot.vector = {slot.bytes.data(), slot.bytes.size()};
      headers[i].msg_hdr = {.msg_name = &slot.from,
                            .msg_namelen = sizeof slot.from,
                            .msg_iov = &slot.vector,
                            .msg_iovlen = 1,
                            .msg_control = slot.control,
                            .msg_controllen = sizeof slot.control};
    }
  }

  std::array<Slot, kBatch> slots;
  std::array<mmsghdr, kBatch> headers;
  std::array<Arrival, kBatch> arrivals;
  ArrivalClock clock;
  bool fragments = false;
  std::optional<asio::posix::stream_descriptor> readable;  // holds the socket only while it is watched
  bool awaiting = false;
};

void UdpSocket::set_options(const Fd& fd) {
  set_socket_option(fd, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  // The kernel would otherwise draw a fragment id for every datagram. See send().
  set_socket_option(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  // Only root may pass net.core.rmem_max; others get as much as that allows.
  if (!set_socket_option(fd, SOL_SOCKET, SO_RCVBUFFORCE, kBufferBytes))
    set_socket_option(fd, SOL_SOCKET, SO_RCVBUF, kBufferBytes);
  if (!set_socket_option(fd, SOL_SOCKET, SO_SNDBUFFORCE, kBufferBytes))
    set_socket_option(fd, SOL_SOCKET, SO_SNDBUF, kBufferBytes);
}

bool UdpSocket::port_was_taken() { return errno == EADDRINUSE; }

UdpSocket::UdpSocket(Fd fd, int family, const Address& bound)
    : fd_(std::move(fd)), family_(family), bound_(bound), state_(std::make_unique<State>()) {
  state_->reset(kBatch);
}

UdpSocket::UdpSocket(UdpSocket&&) noexcept = default;

UdpSocket::~UdpSocket() {
  if (state_) stop_watching();
}

std::span<const UdpSocket::Arrival> UdpSocket::receive() {
  const size_t count =
      static_cast<size_t>(std::max(recvmmsg(fd(), state_->headers.data(), kBatch, 0, nullptr), 0));
  timespec wall;
  clock_gettime(CLOCK_REALTIME, &wall);
  const Instant now = host_now();
  state_->clock.after_read(to_duration(wall), now, count < kBatch, api_now() - now);

  for (size_t i = 0; i < count; ++i) {
    State::Slot& slot = state_->slots[i];
    const std::optional<Duration> stamp = stamp_of(state_->headers[i].msg_hdr);
    state_->arrivals[i] = {.from = to_address(slot.from.any),
                           .at = stamp ? state_->clock.arrival(*stamp) : now,
                           .bytes = MutableBytes{slot.bytes}.first(state_->headers[i].msg_len)};
  }
  state_->reset(count);
  return std::span{state_->arrivals}.first(count);
}

void UdpSocket::send(std::span<const Datagram> datagrams) {
  TM_CHECK(datagrams.size() <= kBatch);
  std::array<SocketAddress, kBatch> addresses;
  std::array<iovec, kBatch> vectors;
  std::array<mmsghdr, kBatch> headers;
  unsigned count = 0;
  for (const Datagram& datagram : datagrams) {
    if (family_ == AF_INET && !datagram.to.is_v4()) continue;
    addresses[count] = to_socket_address(datagram.to, family_);
    vectors[count] = {const_cast<uint8_t*>(datagram.bytes.data()), datagram.size};
    headers[count].msg_hdr = {.msg_name = &addresses[count],
                              .msg_namelen = sizeof(SocketAddress),
                              .msg_iov = &vectors[count],
                              .msg_iovlen = 1};
    ++count;
  }
  // For good, once some path has proved too narrow for a whole datagram. False if they were allowed already.
  const auto allow_fragments = [this] {
    return !std::exchange(state_->fragments, true) &&
           set_socket_option(fd_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_WANT);
  };
  // sendmmsg stops at a datagram that it cannot send. One unreachable peer must not cost the others theirs.
  for (unsigned done = 0; done < count;) {
    const int sent = sendmmsg(fd(), &headers[done], count - done, 0);
    if (sent < 0 && errno == EMSGSIZE && allow_fragments()) continue;
    done += static_cast<unsigned>(std::max(sent, 1));
  }
}

void UdpSocket::watch(asio::io_context& io, std::function<void()> on_readable) {
  if (std::exchange(state_->awaiting, true)) return;
  if (!state_->readable) state_->readable.emplace(io, fd());
  state_->readable->async_wait(
      asio::posix::descriptor::wait_read,
      [state = state_.get(), on_readable = std::move(on_readable)](ErrorCode cancelled) {
        if (cancelled) return;
        state->awaiting = false;
        on_readable();
      });
}

// Asio keeps a descriptor in its epoll set, where every datagram wakes it, until the descriptor is released.
void UdpSocket::stop_watching() {
  if (state_->readable) state_->readable->release();
  state_->readable.reset();
  state_->awaiting = false;
}

}  // namespace tidemesh
