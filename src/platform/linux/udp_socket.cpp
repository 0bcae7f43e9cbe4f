#include "platform/udp_socket.h"

#include "platform/asio.h"

#include <boost/asio/posix/stream_descriptor.hpp>

#include "base/check.h"
#include "platform/clock.h"
#include "platform/linux/arrival_clock.h"
#include "platform/linux/udp_senders.h"
#include "platform/socket_address.h"
#include "platform/sockets.h"

namespace tidemesh {
namespace {

struct Control {
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in6_pktinfo))> bytes;
};

template <typename Value>
std::optional<Value> find_control(msghdr& header, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control; control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level != level || control->cmsg_type != type) continue;
    Value value;
    std::memcpy(&value, CMSG_DATA(control), sizeof value);
    return value;
  }
  return std::nullopt;
}

// An IPv6 socket gives and takes IPv4 addresses in their mapped form here too.
std::optional<Address> asked_address(msghdr& header, int family) {
  if (family == AF_INET) {
    const auto info = find_control<in_pktinfo>(header, IPPROTO_IP, IP_PKTINFO);
    return info ? std::optional{Address::v4(ntohl(info->ipi_spec_dst.s_addr), 0)} : std::nullopt;
  }
  const auto info = find_control<in6_pktinfo>(header, IPPROTO_IPV6, IPV6_PKTINFO);
  return info ? std::optional{Address{std::to_array(info->ipi6_addr.s6_addr)}} : std::nullopt;
}

void name_source(msghdr& header, Control& room, const Address& source, int family) {
  const auto write = [&](int level, int type, const auto& info) {
    const cmsghdr control{.cmsg_len = CMSG_LEN(sizeof info), .cmsg_level = level, .cmsg_type = type};
    room = {};
    std::memcpy(room.bytes.data(), &control, sizeof control);
    std::memcpy(room.bytes.data() + CMSG_LEN(0), &info, sizeof info);
    header.msg_control = room.bytes.data();
    header.msg_controllen = CMSG_SPACE(sizeof info);
  };
  const SocketAddress own = to_socket_address(source, family);
  if (family == AF_INET) return write(IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = own.v4.sin_addr});
  write(IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = own.v6.sin6_addr});
}

}  // namespace

struct UdpSocket::State {
  struct Slot {
    SocketAddress from;
    iovec vector;
    Control control;
    std::array<uint8_t, kLargestReceived> bytes;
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
                            .msg_control = slot.control.bytes.data(),
                            .msg_controllen = sizeof slot.control};
    }
  }

  std::array<Slot, kBatch> slots;
  std::array<mmsghdr, kBatch> headers;
  std::array<Arrival, kBatch> arrivals;
  ArrivalClock clock;
  Instant read_at;
  UdpSenders senders;
  bool fragments = false;
  std::optional<asio::posix::stream_descriptor> readable;  // holds the socket only while it is watched
  bool awaiting = false;
};

void UdpSocket::set_options(const Fd& fd) {
  set_socket_option(fd, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  // The kernel would otherwise draw a fragment id for every datagram. See send().
  set_socket_option(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  // Only root may pass net.core.rmem_max; others get as much as that allows, and are told if it overflows.
  if (!set_socket_option(fd, SOL_SOCKET, SO_RCVBUFFORCE, kBufferBytes))
    set_socket_option(fd, SOL_SOCKET, SO_RCVBUF, kBufferBytes);
  if (!set_socket_option(fd, SOL_SOCKET, SO_SNDBUFFORCE, kBufferBytes))
    set_socket_option(fd, SOL_SOCKET, SO_SNDBUF, kBufferBytes);
}

void UdpSocket::report_asked_addresses(const Fd& fd, int family) {
  if (family == AF_INET) set_socket_option(fd, IPPROTO_IP, IP_PKTINFO, 1);
  if (family == AF_INET6) set_socket_option(fd, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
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
  const int received = recvmmsg(fd(), state_->headers.data(), kBatch, 0, nullptr);
  const bool has_failed = received < 0 && errno != EAGAIN;
  const auto count = static_cast<size_t>(std::max(received, 0));
  timespec wall;
  clock_gettime(CLOCK_REALTIME, &wall);
  const Instant now = state_->read_at = host_now();
  state_->clock.after_read(to_duration(wall), now, count < kBatch && !has_failed, api_now() - now);

  for (size_t i = 0; i < count; ++i) {
    State::Slot& slot = state_->slots[i];
    msghdr& header = state_->headers[i].msg_hdr;
    const auto stamp = find_control<timespec>(header, SOL_SOCKET, SCM_TIMESTAMPNS);
    const size_t size = header.msg_flags & MSG_TRUNC ? 0 : state_->headers[i].msg_len;
    state_->arrivals[i] = {
        .from = paths_.on_arrival(now, to_address(slot.from.any), asked_address(header, family_)),
        .at = stamp ? state_->clock.arrival(to_duration(*stamp)) : now,
        .bytes = MutableBytes{slot.bytes}.first(size)};
  }
  state_->reset(count);
  return std::span{state_->arrivals}.first(count);
}

void UdpSocket::send(std::span<const Datagram> datagrams) {
  TM_CHECK(datagrams.size() <= kBatch);
  std::array<SocketAddress, kBatch> addresses;
  std::array<iovec, kBatch> vectors;
  std::array<mmsghdr, kBatch> headers;
  std::array<Control, kBatch> controls;
  unsigned count = 0;
  for (const Datagram& datagram : datagrams) {
    const UdpPaths::Path path = paths_.path_to(state_->read_at, datagram.to);
    if (family_ == AF_INET && !path.to.is_v4()) continue;
    addresses[count] = to_socket_address(path.to, family_);
    vectors[count] = {const_cast<uint8_t*>(datagram.bytes.data()), datagram.size};
    headers[count].msg_hdr = {.msg_name = &addresses[count],
                              .msg_namelen = sizeof(SocketAddress),
                              .msg_iov = &vectors[count],
                              .msg_iovlen = 1};
    if (path.from) name_source(headers[count].msg_hdr, controls[count], *path.from, family_);
    ++count;
  }
  // For good, once some path has proved too narrow for a narrow datagram. False if they were allowed already.
  const auto allow_fragments = [this] {
    return !std::exchange(state_->fragments, true) && state_->senders.allow_fragments(fd_);
  };
  // sendmmsg stops at a datagram that it cannot send. One unreachable peer must not cost the others theirs.
  for (unsigned done = 0; done < count;) {
    const int sent = sendmmsg(state_->senders.current(fd_), &headers[done], count - done, 0);
    if (sent < 0 && errno == EAGAIN) {
      if (state_->senders.turn_from_full(fd_)) continue;
      unsent_ += count - done;
      return;
    }
    if (sent < 0 && errno == EMSGSIZE && vectors[done].iov_len <= kMaxDatagramBytes && allow_fragments())
      continue;
    if (sent < 0 && (errno == EINVAL || errno == ENETUNREACH) &&
        std::exchange(headers[done].msg_hdr.msg_controllen, 0) > 0) {
      paths_.forget(to_address(addresses[done].any));
      continue;
    }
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
