#include "network/addresses.h"

namespace tidemesh::lab {
namespace {

constexpr uint32_t kLoopback = 127;
constexpr uint32_t kInsideNet = 1;
constexpr uint32_t kFirstOutsideNet = 2;
constexpr uint32_t kLanNet = 253;
constexpr uint32_t kStrangerNet = 254;

Address make(uint32_t net, PeerIndex peer, uint16_t port) {
  return Address::v4(kLoopback << 24 | net << 16 | (peer + 1), port);
}

std::optional<PeerIndex> peer_in(const Address& address, uint32_t first_net, uint32_t nets) {
  if (!address.is_v4()) return std::nullopt;
  const uint32_t ip = address.v4_ip();
  const uint32_t net = ip >> 16 & 0xff;
  const uint32_t host = ip & 0xffff;
  if (ip >> 24 != kLoopback || net < first_net || net >= first_net + nets || host == 0) return std::nullopt;
  return host - 1;
}

}  // namespace

Address AddressPlan::inside(PeerIndex peer) const { return make(kInsideNet, peer, inside_port); }
Address AddressPlan::outside(PeerIndex peer, Place place) const {
  return make(kFirstOutsideNet + place, peer, port);
}
Address AddressPlan::on_lan(PeerIndex peer) const { return make(kLanNet, peer, port); }
Address AddressPlan::stranger() const { return make(kStrangerNet, 0, port); }

std::optional<PeerIndex> peer_seen_at(const Address& address) {
  return peer_in(address, kFirstOutsideNet, kPlaces);
}
std::optional<PeerIndex> peer_bound_at(const Address& address) { return peer_in(address, kInsideNet, 1); }
std::optional<PeerIndex> peer_on_lan_at(const Address& address) { return peer_in(address, kLanNet, 1); }

}  // namespace tidemesh::lab
