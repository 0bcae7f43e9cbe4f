#pragma once

#include "base/address.h"
#include "base/bytes.h"

namespace tidemesh {

// Fills a packet of 1,280 bytes over IPv6: the least that IPv6 allows, and that tunnels leave of IPv4.
inline constexpr size_t kMaxDatagramBytes = 1232;
// Only on a link that has been found to carry it: see mesh/path_mtu.h. It fills 1,492 bytes over IPv6, which
// is what PPPoE leaves of Ethernet.
inline constexpr size_t kWideDatagramBytes = 1444;

inline constexpr size_t kIpv4UdpBytes = 28;
inline constexpr size_t kIpv6UdpBytes = 48;

struct Datagram {
  Address to;
  size_t size = 0;
  std::array<uint8_t, kWideDatagramBytes> bytes;
  // It is to leave from a port that the host opens for it alone. One that cannot do so sends it as usual.
  bool from_fresh_port = false;
  // Set by the host before it is filled: IPv4 addresses are reached over IPv6.
  bool through_nat64 = false;

  ByteView view() const { return {bytes.data(), size}; }
  // What it costs on the link, with its IP and UDP headers. Caps count this.
  size_t packet_bytes() const {
    return size + (to.is_v4() && !through_nat64 ? kIpv4UdpBytes : kIpv6UdpBytes);
  }
};

}  // namespace tidemesh
