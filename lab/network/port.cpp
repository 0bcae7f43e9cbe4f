#include "network/port.h"

#include <cmath>

namespace tidemesh::lab {
namespace {

constexpr uint64_t kPortDraws = 0x706f7274;
constexpr uint64_t kStallDraws = 0x77696669;
constexpr uint64_t kBeatDraws = 0x62656174;
constexpr double kLongestOverMeanJitter = 100;

}  // namespace

Port::Port(const Scenario& scenario, const Cast& cast, PeerIndex peer, AddressPlan plan,
           const Port* first_on_line)
    : network_(scenario.network),
      cast_(cast),
      peer_(peer),
      site_(cast.peers[peer].site),
      plan_(plan),
      link_(cast.peers[peer].link),
      jitter_us_(static_cast<int32_t>(cast.peers[peer].jitter.count())),
      random_(scramble(scenario.seed ^ kPortDraws) + peer),
      nat_(cast, peer, plan),
      line_(first_on_line ? first_on_line->line_ : std::make_shared<AccessLine>()),
      stalls_(cast.peers[peer], scenario.duration, Random{scramble(scenario.seed ^ kStallDraws) + peer}),
      clumps_(cast.peers[peer].clump, Random{scramble(scenario.seed ^ kBeatDraws) + peer}) {
  line_->set(0s, link_);
  const PeerSpec& self = cast.peers[peer];
  paths_.reserve(cast.peers.size());
  for (const PeerSpec& other : cast.peers) {
    const Duration one_way = network_.one_way(self.region, other.region);
    paths_.push_back({.one_way_us = static_cast<int32_t>(one_way.count()),
                      .jitter_us = static_cast<int32_t>(other.jitter.count()),
                      .nats_allow = nats_allow(self.nat, other.nat),
                      .to_site = other.site.has_value()});
  }
}

std::optional<PeerIndex> Port::colleague_at(const Address& address) const {
  const auto peer = site_ ? peer_on_lan_at(address) : std::nullopt;
  return peer && *peer < paths_.size() && cast_.share_a_site(peer_, *peer) ? peer : std::nullopt;
}

bool Port::leaves_site(const Address& to) const {
  return !site_ || !(colleague_at(to) || peer_seen_at(to) == cast_.sites[*site_].front());
}

Copies Port::send(Duration now, const Address& to, size_t size, bool from_fresh_port, SocketIndex socket) {
  Copies copies;
  if (!leaves_site(to)) {
    const auto colleague = colleague_at(to);
    const auto sent = lan_.pass(now, size + kPacketHeaderBytes, {kLanRate, link_.buffer});
    const Address from{own_address().ip, static_cast<uint16_t>(plan_.port + socket)};
    if (sent && colleague && !paths_[*colleague].cut)
      copies.envelopes[copies.count++] = {*sent + kLanDelay, *colleague, from, to};
    return copies;
  }
  // Even a datagram to nowhere takes its turn on the uplink.
  const auto sent = line_->up.pass(now, size + kPacketHeaderBytes);
  auto receiver = peer_seen_at(to);
  if (!receiver || *receiver >= paths_.size()) return copies;
  // Nobody is ever seen at the inside port, and so nobody sends to it.
  const Address from = from_fresh_port ? Address{nat_.outside().ip, plan_.inside_port}
                                       : nat_.leave(now, *receiver, to, socket);
  if (paths_[*receiver].to_site) {
    const std::vector<PeerIndex>& sharers = cast_.sites[*cast_.peers[*receiver].site];
    receiver = sharers[static_cast<uint16_t>(to.port - plan_.port) % sharers.size()];
  }

  Path& path = paths_[*receiver];
  if (!sent || path.cut || !path.nats_allow || line_->up.loses(*sent, random_)) return copies;
  if (path.loss.loses(*sent, network_.loss, network_.loss_burst, random_)) return copies;

  const Duration due = *sent + link_.access + link_.asymmetry + Duration{path.one_way_us};
  copies.count = happens(network_.duplicate) ? 2 : 1;
  for (size_t i = 0; i < copies.count; ++i)
    copies.envelopes[i] = {due + draw_jitter(path), *receiver, from, to};
  return copies;
}

std::optional<Duration> Port::receive(const Envelope& envelope, MutableBytes bytes) {
  if (site_ && envelope.is_on_lan()) return stalls_.release(envelope.due);
  if (!envelope.to.has_ip_of(nat_.outside()) || line_->down.loses(envelope.due, random_)) return std::nullopt;
  const auto passed = line_->down.pass(envelope.due, bytes.size() + kPacketHeaderBytes);
  if (!passed || !nat_.admits(envelope.due, envelope.from, envelope.to)) return std::nullopt;
  if (!bytes.empty() && happens(network_.corrupt)) {
    const uint64_t bit = random_.below(bytes.size() * 8);
    bytes[bit / 8] ^= static_cast<uint8_t>(1 << bit % 8);
  }
  return clumps_.release(stalls_.release(*passed + link_.access));
}

std::optional<SocketIndex> Port::socket_for(const Envelope& envelope) {
  if (envelope.is_on_lan()) return envelope.to.port - plan_.port;
  return nat_.socket_for(envelope.due, envelope.from, envelope.to);
}

void Port::set_link(Duration now, const LinkSpec& link) {
  link_ = link;
  line_->set(now, link);
}

void Port::cut_off(std::span<const PeerIndex> peers) {
  for (Path& path : paths_) path.cut = false;
  for (const PeerIndex peer : peers) paths_[peer].cut = true;
}

// The network's is uniform. That of each last mile is Lomax with a shape of 2, whose mean is its scale.
Duration Port::draw_jitter(const Path& path) {
  double us = random_.unit() * static_cast<double>(network_.jitter.count());
  for (const int32_t mean_us : {jitter_us_, path.jitter_us}) {
    if (mean_us > 0) us += mean_us * std::min(1 / std::sqrt(random_.unit()) - 1, kLongestOverMeanJitter);
  }
  return Duration{static_cast<int64_t>(us)};
}

}  // namespace tidemesh::lab
