#include "daemon/udp_socket.h"

#include <sys/socket.h>

#include "base/check.h"
#include "client/clock.h"
#include "daemon/socket_address.h"

namespace tidemesh {
namespace {

// The kernel charges about 2.3 KB a datagram and doubles this figure, so it holds a good second of a full
// call.
constexpr int kBufferBytes = 4 << 20;

bool set_option(const Fd& fd, int level, int name, int value) {
  return setsockopt(fd.get(), level, name, &value, sizeof value) == 0;
}

int family_of(const Address& address) { return address.is_v4() ? AF_INET : AF_INET6; }

// Leaves the reason for a failure in errno.
Fd bind_to(const Address& address) {
  const int family = family_of(address);
  Fd fd{socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (!fd) return fd;
  if (family == AF_INET6) set_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set_option(fd, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  // The kernel would otherwise draw a fragment id for every datagram. See allow_fragments().
  set_option(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  // Only root may pass net.core.rmem_max; others get as much as that allows.
  if (!set_option(fd, SOL_SOCKET, SO_RCVBUFFORCE, kBufferBytes))
    set_option(fd, SOL_SOCKET, SO_RCVBUF, kBufferBytes);
  if (!set_option(fd, SOL_SOCKET, SO_SNDBUFFORCE, kBufferBytes))
    set_option(fd, SOL_SOCKET, SO_SNDBUF, kBufferBytes);
  const SocketAddress own = to_socket_address(address, family);
  return bind(fd.get(), &own.any, sizeof own) == 0 ? std::move(fd) : Fd{};
}

std::optional<Duration> stamp_of(msghdr& header) {
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (!control || control->cmsg_type != SCM_TIMESTAMPNS) return std::nullopt;
  timespec stamp;
  std::memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
  return to_duration(stamp);
}

}  // namespace

struct UdpSocket::Inbox {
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
};

Result<UdpSocket> UdpSocket::open(const std::optional<Address>& address) {
  const std::vector<Address> choices =
      address ? std::vector{*address}
              : std::vector{Address{.port = kUsualPort}, Address::v4(0, kUsualPort), Address{},
                            Address::v4(0, 0)};
  for (const Address& choice : choices) {
    if (Fd fd = bind_to(choice)) return UdpSocket{std::move(fd), family_of(choice)};
  }
  const char* advice = errno == EADDRINUSE ? "stop what uses that port, or choose another with --listen"
                                           : "give --listen an address of this machine and a port above 1023";
  const std::string reason = errno_text();
  return fail("cannot listen on {} ({}); {}", choices.back().to_string(), reason, advice);
}

UdpSocket::UdpSocket(Fd fd, int family)
    : fd_(std::move(fd)), family_(family), inbox_(std::make_unique<Inbox>()) {
  SocketAddress own;
  socklen_t size = sizeof own;
  TM_CHECK(getsockname(fd_.get(), &own.any, &size) == 0);
  bound_ = to_address(own.any);
  inbox_->reset(kBatch);
}

UdpSocket::UdpSocket(UdpSocket&&) noexcept = default;
UdpSocket::~UdpSocket() = default;

std::span<const UdpSocket::Arrival> UdpSocket::receive() {
  const size_t count =
      static_cast<size_t>(std::max(recvmmsg(fd(), inbox_->headers.data(), kBatch, 0, nullptr), 0));
  timespec wall;
  clock_gettime(CLOCK_REALTIME, &wall);
  const Instant now = host_now();
  clock_.after_read(to_duration(wall), now, count < kBatch);

  for (size_t i = 0; i < count; ++i) {
    Inbox::Slot& slot = inbox_->slots[i];
    const std::optional<Duration> stamp = stamp_of(inbox_->headers[i].msg_hdr);
    inbox_->arrivals[i] = {.from = to_address(slot.from.any),
                           .at = stamp ? clock_.arrival(*stamp) : now,
                           .bytes = MutableBytes{slot.bytes}.first(inbox_->headers[i].msg_len)};
  }
  inbox_->reset(count);
  return std::span{inbox_->arrivals}.first(count);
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
  // sendmmsg stops at a datagram that it cannot send. One unreachable peer must not cost the others theirs.
  for (unsigned done = 0; done < count;) {
    const int sent = sendmmsg(fd(), &headers[done], count - done, 0);
    if (sent < 0 && errno == EMSGSIZE && allow_fragments()) continue;
    done += static_cast<unsigned>(std::max(sent, 1));
  }
}

// For good, once some path has proved too narrow for a whole datagram. False if they were allowed already.
bool UdpSocket::allow_fragments() {
  return !std::exchange(fragments_, true) && set_option(fd_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_WANT);
}

}  // namespace tidemesh
