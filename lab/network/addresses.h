#pragma once

#include <optional>

#include "base/address.h"
#include "scenario/scenario.h"

// The lab's addresses. They all lie in 127/8, so that real processes can use them without any rights.
//   127.1.H.L        where peer H.L - 1 binds its socket; nobody else can reach this
//   127.(2+P).H.L    where others see that peer while it is at place P
//   127.253.H.L      that peer on its site's LAN, if it is in one
//   127.254.0.1      the stranger who floods
// The peers of a site are all seen at the IP address of its first, and take turns at its ports.
namespace tidemesh::lab {

// Where a peer is connected. It starts at 0, and each `move` takes it to another.
using Place = uint8_t;
inline constexpr Place kPlaces = 250;

// A node has one socket. A guest has one for each connection.
using SocketIndex = uint8_t;
inline constexpr SocketIndex kGuestSockets = 120;

struct AddressPlan {
  // Peers are seen at this port, except behind a symmetric NAT, which takes turns with the `nat_ports` above
  // it.
  uint16_t port = 7400;
  uint16_t nat_ports = 20000;
  uint16_t inside_port = 7399;

  Address inside(PeerIndex peer) const;
  Address outside(PeerIndex peer, Place place = 0) const;
  Address on_lan(PeerIndex peer) const;
  Address stranger() const;
};

// The first peer on the line whose address this is or was, if the cast is large enough to have it.
std::optional<PeerIndex> peer_seen_at(const Address& address);
std::optional<PeerIndex> peer_bound_at(const Address& address);
std::optional<PeerIndex> peer_on_lan_at(const Address& address);

}  // namespace tidemesh::lab
