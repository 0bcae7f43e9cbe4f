#include "network/nat.h"

#include <algorithm>

namespace tidemesh::lab {

bool nats_allow(Nat a, Nat b) {
  if (a == Nat::symmetric) return b == Nat::none;
  return b != Nat::symmetric || a == Nat::none;
}

NatBox::NatBox(const Cast& cast, PeerIndex peer, AddressPlan plan)
    : kind_(cast.peers[peer].nat),
      sockets_(cast.peers[peer].guest ? kGuestSockets : 1),
      plan_(plan),
      mappings_(kind_ == Nat::none ? 0 : cast.peers.size()) {
  const std::vector<PeerIndex> sharers = cast.on_line_of(peer);
  line_ = sharers.front();
  sharers_ = static_cast<uint16_t>(sharers.size());
  outside_ = plan.outside(line_);
  outside_.port += static_cast<uint16_t>(std::ranges::find(sharers, peer) - sharers.begin());
}

NatBox::Mapping* NatBox::find(Duration now, PeerIndex far_peer, const Address& far, const auto& matches) {
  const uint32_t ip = far.v4_ip();
  for (Mapping& mapping : mappings_[far_peer]) {
    if (mapping.far_ip == ip && mapping.far_port == far.port && now - mapping.used_at < kForgetsAfter &&
        matches(mapping)) {
      return &mapping;
    }
  }
  return nullptr;
}

NatBox::Mapping* NatBox::find_inbound(Duration now, const Address& from, const Address& to) {
  const auto far_peer = peer_seen_at(from);
  if (!far_peer || *far_peer >= mappings_.size()) return nullptr;
  return find(now, *far_peer, from, [&](const Mapping& mapping) { return mapping.own_port == to.port; });
}

Address NatBox::leave(Duration now, PeerIndex to_peer, const Address& to, SocketIndex socket) {
  if (kind_ == Nat::none) return {outside_.ip, static_cast<uint16_t>(outside_.port + socket)};
  Mapping* mapping = find(now, to_peer, to, [&](const Mapping& each) { return each.socket == socket; });
  if (!mapping) {
    Mappings& known = mappings_[to_peer];
    const Mapping fresh{now, to.v4_ip(), to.port, next_port(socket), socket};
    const auto forgotten = [&](const Mapping& old) {
      return now - old.used_at >= kForgetsAfter ||
             (old.far_ip == fresh.far_ip && old.far_port == fresh.far_port && old.own_port == fresh.own_port);
    };
    known.erase(std::remove_if(known.begin(), known.end(), forgotten), known.end());
    mapping = &known.emplace_back(fresh);
  }
  mapping->used_at = std::max(mapping->used_at, now);
  return {outside_.ip, mapping->own_port};
}

bool NatBox::admits(Duration now, const Address& from, const Address& to) {
  if (!to.has_ip_of(outside_)) return false;
  if (kind_ == Nat::none) return static_cast<uint16_t>(to.port - outside_.port) < sockets_;
  Mapping* mapping = find_inbound(now, from, to);
  if (!mapping) return false;
  mapping->used_at = std::max(mapping->used_at, now);
  return true;
}

std::optional<SocketIndex> NatBox::socket_for(Duration now, const Address& from, const Address& to) {
  if (kind_ == Nat::none) return to.port - outside_.port;
  const Mapping* mapping = find_inbound(now, from, to);
  return mapping ? std::optional{mapping->socket} : std::nullopt;
}

void NatBox::move(Place place) {
  outside_.ip = plan_.outside(line_, place).ip;
  for (Mappings& known : mappings_) known.clear();
}

uint16_t NatBox::next_port(SocketIndex socket) {
  const uint32_t turns = (plan_.nat_ports + 1) / sharers_ - 1;
  if (kind_ == Nat::cone)
    return static_cast<uint16_t>(outside_.port + sharers_ * (socket % std::max(turns + 1, 1u)));
  return static_cast<uint16_t>(outside_.port + sharers_ * (1 + ports_taken_++ % turns));
}

}  // namespace tidemesh::lab
