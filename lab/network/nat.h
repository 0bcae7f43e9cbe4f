#pragma once

#include <boost/container/small_vector.hpp>
#include <vector>

#include "base/prefetch.h"
#include "network/addresses.h"
#include "scenario/cast.h"

namespace tidemesh::lab {

// Whether two peers can ever exchange datagrams. The mappings alone would nearly always keep apart those that
// cannot, but a plan with few ports reuses them.
bool nats_allow(Nat a, Nat b);

// What stands between one peer and the network, or that peer's part of its site's NAT. It decides where the
// peer is seen and who gets in.
class NatBox {
 public:
  static constexpr Duration kForgetsAfter = 30s;

  NatBox(const Cast& cast, PeerIndex peer, AddressPlan plan);

  // The address that a datagram to `to`, which is on the line of `to_peer`, appears to come from.
  Address leave(Duration now, PeerIndex to_peer, const Address& to, SocketIndex socket);
  // Whether a datagram from `from`, addressed to `to`, gets through to the peer.
  bool admits(Duration now, const Address& from, const Address& to);
  // And to which of its sockets.
  std::optional<SocketIndex> socket_for(Duration now, const Address& from, const Address& to);
  // Takes a new outside address and forgets every mapping.
  void move(Place place);

  void expect(PeerIndex far_peer) const {
    if (far_peer < mappings_.size()) prefetch(mappings_[far_peer]);
  }
  const Address& outside() const { return outside_; }

 private:
  struct Mapping {
    Duration used_at{};
    uint32_t far_ip = 0;
    uint16_t far_port = 0;
    uint16_t own_port = 0;
    SocketIndex socket = 0;
  };

  // A far peer seldom has more than one address.
  using Mappings = boost::container::small_vector<Mapping, 1>;

  Mapping* find(Duration now, PeerIndex far_peer, const Address& far, const auto& matches);
  Mapping* find_inbound(Duration now, const Address& from, const Address& to);
  uint16_t next_port(SocketIndex socket);

  Nat kind_;
  SocketIndex sockets_;
  PeerIndex line_;    // its first peer
  uint16_t sharers_;  // who take turns at its ports
  AddressPlan plan_;
  Address outside_;
  uint32_t ports_taken_ = 0;
  std::vector<Mappings> mappings_;  // by the far line
};

}  // namespace tidemesh::lab
