#include "network/nat.h"

#include <algorithm>

namespace tidemesh::lab {

bool nats_allow(Nat a, Nat b) {
  if (a == Nat::symmetric) return b == Nat::none;
  return b != Nat::symmetric || a == Nat::none;
}

NatBox::NatBox(const Cast& cast, PeerIndex peer, AddressPlan plan)
    : kind_(cast.peers[peer].nat), plan_(plan), mappings_(kind_ == Nat::none ? 0 : cast.peers.size()) {
  const std::vector<PeerIndex> sharers = cast.on_line_of(peer);
  line_ = sharers.front();
  sharers_ = static_cast<uint16_t>(sharers.size());
  outside_ = plan.outside(line_);
  outside_.port += static_cast<uint16_t>(std::ranges::find(sharers, peer) - sharers.begin());
}

Address NatBox::leave(Duration now, PeerIndex to_peer, const Address& to) {
  if (kind_ == Nat::none) return outside_;
  Mapping* mapping = find(now, to_peer, to);
  if (!mapping) {
    Mappings& known = mappings_[to_peer];
    const auto forgotten = [&](const Mapping& old) { return now - old.used_at >= kForgetsAfter; };
    known.erase(std::remove_if(known.begin(), known.end(), forgotten), known.end());
    mapping = &known.emplace_back(Mapping{now, to.v4_ip(), to.port, next_port()});
  }
  mapping->used_at = std::max(mapping->used_at, now);
  return {outside_.ip, mapping->own_port};
}

bool NatBox::admits(Duration now, const Address& from, const Address& to) {
  if (!to.has_ip_of(outside_)) return false;
  if (kind_ == Nat::none) return to.port == outside_.port;
  const auto far_peer = peer_seen_at(from);
  if (!far_peer || *far_peer >= mappings_.size()) return false;
  Mapping* mapping = find(now, *far_peer, from);
  if (!mapping || mapping->own_port != to.port) return false;
  mapping->used_at = std::max(mapping->used_at, now);
  return true;
}

void NatBox::move(Place place) {
  outside_.ip = plan_.outside(line_, place).ip;
  for (Mappings& known : mappings_) known.clear();
}

NatBox::Mapping* NatBox::find(Duration now, PeerIndex far_peer, const Address& far) {
  const uint32_t ip = far.v4_ip();
  for (Mapping& mapping : mappings_[far_peer]) {
    if (mapping.far_ip == ip && mapping.far_port == far.port && now - mapping.used_at < kForgetsAfter) {
      return &mapping;
    }
  }
  return nullptr;
}

uint16_t NatBox::next_port() {
  if (kind_ == Nat::cone) return outside_.port;
  const uint32_t turns = (plan_.nat_ports + 1) / sharers_ - 1;
  return static_cast<uint16_t>(outside_.port + sharers_ * (1 + ports_taken_++ % turns));
}

}  // namespace tidemesh::lab
