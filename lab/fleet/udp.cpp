#include "fleet/udp.h"

#include <linux/sock_diag.h>

#include <algorithm>

#include "platform/clock.h"

namespace tidemesh::lab {
namespace {

// A quarter of a second of what one thread of the switch can move.
constexpr int kBufferBytes = 32 << 20;

bool set_option(const Fd& socket, int level, int name, int value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

// The kernel stamps by the wall clock.
Duration wall_lead() {
  timespec wall;
  clock_gettime(CLOCK_REALTIME, &wall);
  return to_duration(wall) - api_now().time_since_epoch();
}

template <typename T>
T content_of(const cmsghdr* control) {
  T content;
  std::memcpy(&content, CMSG_DATA(control), sizeof content);
  return content;
}

struct Posting {
  sockaddr_in to;
  iovec part;
  alignas(cmsghdr) uint8_t control[CMSG_SPACE(sizeof(in_pktinfo))];
};

msghdr prepare(const Outgoing& datagram, Posting& posting) {
  posting = {to_sockaddr(datagram.to), {const_cast<uint8_t*>(datagram.bytes.data()), datagram.bytes.size()}};
  const msghdr message{&posting.to, sizeof posting.to, &posting.part,
                       1,           posting.control,   sizeof posting.control};
  cmsghdr* control = CMSG_FIRSTHDR(&message);
  control->cmsg_level = IPPROTO_IP;
  control->cmsg_type = IP_PKTINFO;
  control->cmsg_len = CMSG_LEN(sizeof(in_pktinfo));
  const in_pktinfo source{.ipi_spec_dst = {htonl(datagram.from_ip)}};
  std::memcpy(CMSG_DATA(control), &source, sizeof source);
  return message;
}

}  // namespace

sockaddr_in to_sockaddr(const Address& address) {
  return {AF_INET, htons(address.port), {htonl(address.v4_ip())}};
}

Address to_address(const sockaddr_in& address) {
  return Address::v4(ntohl(address.sin_addr.s_addr), ntohs(address.sin_port));
}

Result<Fd> open_udp(uint16_t port, bool shared) {
  Fd fd{socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  set_option(fd, SOL_SOCKET, SO_REUSEPORT, shared);
  set_option(fd, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(fd, IPPROTO_IP, IP_PKTINFO, 1);
  set_option(fd, IPPROTO_IP, IP_MTU_DISCOVER,
             IP_PMTUDISC_PROBE);  // or the kernel draws a fragment id for each
  // Without the right to force them, the buffers are as large as the system allows.
  if (!set_option(fd, SOL_SOCKET, SO_RCVBUFFORCE, kBufferBytes))
    set_option(fd, SOL_SOCKET, SO_RCVBUF, kBufferBytes);
  if (!set_option(fd, SOL_SOCKET, SO_SNDBUFFORCE, kBufferBytes))
    set_option(fd, SOL_SOCKET, SO_SNDBUF, kBufferBytes);
  const sockaddr_in address = to_sockaddr(Address::v4(INADDR_ANY, port));
  if (bind(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return fail("cannot take UDP port {}: {}", port, errno_text());
  }
  return fd;
}

Result<size_t> route_mtu(const Address& to) {
  const Fd fd{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  const sockaddr_in address = to_sockaddr(to);
  int mtu = 0;
  socklen_t size = sizeof mtu;
  if (connect(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      getsockopt(fd.get(), IPPROTO_IP, IP_MTU, &mtu, &size) != 0) {
    return fail("{}", errno_text());
  }
  return static_cast<size_t>(mtu);
}

uint64_t overflow_count(const Fd& socket) {
  uint32_t counts[SK_MEMINFO_VARS] = {};
  socklen_t size = sizeof counts;
  getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, counts, &size);
  return counts[SK_MEMINFO_DROPS];
}

std::span<const Received> UdpReader::read(const Fd& socket) {
  for (size_t i = 0; i < kBatchSize; ++i) {
    Slot& slot = slots_[i];
    slot.part = {&bytes_[i * longest_], longest_};
    messages_[i].msg_hdr = {&slot.from, sizeof slot.from, &slot.part, 1, slot.control, sizeof slot.control};
  }
  const int count = recvmmsg(socket.get(), messages_.data(), kBatchSize, MSG_DONTWAIT, nullptr);
  if (count <= 0) return {};

  const Duration lead = wall_lead();
  const Instant now = api_now();
  for (int i = 0; i < count; ++i) {
    msghdr& message = messages_[i].msg_hdr;
    Received& received = received_[i];
    received = {to_address(slots_[i].from), 0, now, {&bytes_[i * longest_], messages_[i].msg_len}};
    for (cmsghdr* control = CMSG_FIRSTHDR(&message); control; control = CMSG_NXTHDR(&message, control)) {
      if (control->cmsg_level == IPPROTO_IP) {
        received.to_ip = ntohl(content_of<in_pktinfo>(control).ipi_addr.s_addr);
      } else {
        received.at = std::min(now, Instant{to_duration(content_of<timespec>(control)) - lead});
      }
    }
  }
  return {received_.data(), static_cast<size_t>(count)};
}

size_t send_all(const Fd& socket, std::span<const Outgoing> datagrams) {
  std::array<Posting, kBatchSize> postings;
  std::array<mmsghdr, kBatchSize> messages;
  size_t refused = 0;
  while (!datagrams.empty()) {
    const size_t count = std::min(datagrams.size(), kBatchSize);
    for (size_t i = 0; i < count; ++i) messages[i].msg_hdr = prepare(datagrams[i], postings[i]);
    const int sent = sendmmsg(socket.get(), messages.data(), count, MSG_DONTWAIT);
    if (sent <= 0) ++refused;
    datagrams = datagrams.subspan(std::max(sent, 1));
  }
  return refused;
}

}  // namespace tidemesh::lab
