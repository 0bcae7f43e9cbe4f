#include "network/port.h"

namespace tidemesh::lab {
namespace {

constexpr uint64_t kPortDraws = 0x706f7274;

}  // namespace

Port::Port(const Scenario& scenario, const Cast& cast, PeerIndex peer, AddressPlan plan)
    : network_(scenario.network),
      link_(cast.peers[peer].link),
      random_(scramble(scenario.seed ^ kPortDraws) + peer),
      nat_(cast.peers[peer].nat, peer, cast.peers.size(), plan) {
  const PeerSpec& self = cast.peers[peer];
  paths_.reserve(cast.peers.size());
  for (const PeerSpec& other : cast.peers) {
    const Duration one_way = network_.rtt[self.region][other.region] / 2;
    paths_.push_back(
        {.one_way_us = static_cast<int32_t>(one_way.count()), .nats_allow = nats_allow(self.nat, other.nat)});
  }
}

Copies Port::send(Duration now, const Address& to, size_t size) {
  Copies copies;
  // Even a datagram to nowhere takes its turn on the uplink.
  const auto sent = uplink_.pass(now, size + kPacketHeaderBytes, link_.up, link_.buffer);
  const auto receiver = peer_seen_at(to);
  if (!receiver || *receiver >= paths_.size()) return copies;
  const Address from = nat_.leave(now, *receiver, to);

  Path& path = paths_[*receiver];
  if (!sent || path.cut || !path.nats_allow || happens(link_.loss)) return copies;
  if (path.loss.loses(*sent, network_.loss, network_.loss_burst, random_)) return copies;

  const Duration due = *sent + link_.access + link_.asymmetry + Duration{path.one_way_us};
  copies.count = happens(network_.duplicate) ? 2 : 1;
  for (size_t i = 0; i < copies.count; ++i) copies.envelopes[i] = {due + draw_jitter(), *receiver, from, to};
  return copies;
}

std::optional<Duration> Port::receive(const Envelope& envelope, MutableBytes bytes) {
  if (!envelope.to.has_ip_of(nat_.outside()) || happens(link_.loss)) return std::nullopt;
  const auto passed =
      downlink_.pass(envelope.due, bytes.size() + kPacketHeaderBytes, link_.down, link_.buffer);
  if (!passed || !nat_.admits(envelope.due, envelope.from, envelope.to)) return std::nullopt;
  if (!bytes.empty() && happens(network_.corrupt)) {
    const uint64_t bit = random_.below(bytes.size() * 8);
    bytes[bit / 8] ^= static_cast<uint8_t>(1 << bit % 8);
  }
  return *passed + link_.access;
}

void Port::cut_off(std::span<const PeerIndex> peers) {
  for (Path& path : paths_) path.cut = false;
  for (const PeerIndex peer : peers) paths_[peer].cut = true;
}

Duration Port::draw_jitter() {
  return Duration{static_cast<int64_t>(random_.unit() * static_cast<double>(network_.jitter.count()))};
}

}  // namespace tidemesh::lab
