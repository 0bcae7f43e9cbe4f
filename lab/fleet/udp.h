#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <span>

#include "base/address.h"
#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"
#include "platform/descriptor.h"

// IPv4 UDP sockets that speak for many addresses at once, a batch of datagrams to a system call.
namespace tidemesh::lab {

inline constexpr size_t kBatchSize = 64;

sockaddr_in to_sockaddr(const Address& address);
Address to_address(const sockaddr_in& address);

// Bound to `port` on all addresses. Sockets that are `shared` take one port together, in the order opened.
Result<Fd> open_udp(uint16_t port, bool shared);
// The largest IP packet that this machine's route to `to` takes. It sends nothing.
Result<size_t> route_mtu(const Address& to);
// How many datagrams the kernel has dropped because nobody read them in time.
uint64_t overflow_count(const Fd& socket);

struct Received {
  Address from;
  uint32_t to_ip = 0;
  Instant at;  // when the kernel took it in
  ByteView bytes;
};

class UdpReader {
 public:
  // A longer datagram is cut short.
  explicit UdpReader(size_t longest = 2048) : longest_(longest), bytes_(kBatchSize * longest) {}

  // Never blocks. What it gives is good until the next call.
  std::span<const Received> read(const Fd& socket);

 private:
  struct Slot {
    sockaddr_in from;
    iovec part;
    alignas(cmsghdr) uint8_t control[CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in_pktinfo))];
  };

  size_t longest_;
  Bytes bytes_;  // of all slots
  std::array<Slot, kBatchSize> slots_;
  std::array<mmsghdr, kBatchSize> messages_;
  std::array<Received, kBatchSize> received_;
};

struct Outgoing {
  uint32_t from_ip = 0;  // zero leaves it to the kernel
  Address to;
  ByteView bytes;
};

// Never blocks. Gives the number that the kernel would not take.
size_t send_all(const Fd& socket, std::span<const Outgoing> datagrams);

}  // namespace tidemesh::lab
