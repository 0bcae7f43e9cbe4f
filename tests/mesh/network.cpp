#include "mesh/network.h"

#include <algorithm>
#include <utility>

namespace tidemesh::test {
namespace {

constexpr uint16_t kPort = 7400;
constexpr Duration kTick = 20ms;

Seed draw_seed(Random& random) {
  Seed seed;
  for (uint8_t& byte : seed) byte = static_cast<uint8_t>(random());
  return seed;
}

bool passes_nat(Host& receiver, const Network::Packet& packet, Instant now, Duration memory) {
  if (packet.to != receiver.address && packet.to == receiver.local) return true;
  if (receiver.spec.nat == Reach::open) return packet.to == receiver.address;
  if (receiver.filters_by_host) {
    return packet.to == receiver.address && std::ranges::any_of(receiver.holes, [&](const auto& hole) {
             return hole.first.has_ip_of(packet.from) && now <= hole.second + memory;
           });
  }
  const auto hole = receiver.holes.find(packet.from);
  return hole != receiver.holes.end() && now <= hole->second + memory &&
         packet.to.port ==
             (receiver.spec.nat == Reach::symmetric ? receiver.ports[packet.from] : receiver.address.port);
}

}  // namespace

size_t Network::add(const HostSpec& spec) {
  const size_t host = hosts_.size();
  hosts_.push_back({.spec = spec});
  identities_.push_back(draw_seed(random_));
  move(host);
  if (host < 3) invitation.doors.push_back(hosts_[host].address);
  start(host);
  schedule(now_ + Duration{random_.below(kTick.count())}, [=, this] { tick(host); });
  return host;
}

void Network::start(size_t host, bool new_identity) {
  if (new_identity) identities_[host] = draw_seed(random_);
  Host& machine = hosts_[host];
  MeshConfig config{identities_[host], draw_seed(random_), invitation, "host " + std::to_string(host),
                    {machine.local},   machine.earlier_nat};
  machine.mesh = std::make_unique<Mesh>(std::move(config), machine.counters, clock(host));
  machine.mesh->set_strength(clock(host), machine.spec.upload);
  machine.mesh->set_pace(machine.spec.upload);
  drain(host);
}

void Network::move(size_t host) {
  Host& machine = hosts_[host];
  by_ip_.erase(machine.address.ip);
  machine.address = Address::v4(next_ip_++, kPort);
  if (machine.spec.ipv6) {  // each has a network of its own
    std::copy_n(machine.address.ip.begin() + 12, 4, machine.address.ip.begin() + 4);
    machine.address.ip[0] = 0x20;
  }
  machine.local =
      machine.spec.ipv6 ? machine.address : Address::v4(0x0a000000 + static_cast<uint32_t>(host), kPort);
  by_address_[machine.local] = host;
  if (machine.spec.lan_of) {
    machine.address = {hosts_[*machine.spec.lan_of].address.ip, static_cast<uint16_t>(kPort + host)};
    by_address_[machine.address] = host;
    return;
  }
  machine.holes.clear();
  machine.ports.clear();
  by_ip_[machine.address.ip] = host;
}

std::optional<size_t> Network::host_at(const Address& address) const {
  if (const auto found = by_address_.find(address); found != by_address_.end()) return found->second;
  const auto found = by_ip_.find(address.ip);
  return found == by_ip_.end() ? std::nullopt : std::optional{found->second};
}

void Network::resume(size_t host) {
  hosts_[host].paused = false;
  for (auto& [arrived, packet] : std::exchange(sockets_[host], {})) hand_over(host, arrived, packet);
  drain(host);
}

Instant Network::clock(size_t host) const {
  const HostSpec& spec = hosts_[host].spec;
  return now_ + spec.clock_offset + from_ms(to_ms(now_.time_since_epoch()) * spec.drift);
}

void Network::schedule(Instant at, std::function<void()> action) {
  agenda_.push({at, order_++, std::move(action)});
}

void Network::run_for(Duration duration) {
  const Instant end = now_ + duration;
  while (!agenda_.empty() && agenda_.top().at <= end) {
    const Happening next = std::move(const_cast<Happening&>(agenda_.top()));
    agenda_.pop();
    now_ = next.at;
    next.action();
  }
  now_ = end;
}

Duration Network::run_until(const std::function<bool()>& done, Duration limit) {
  Duration elapsed{};
  for (; elapsed < limit && !done(); elapsed += 10ms) run_for(10ms);
  return elapsed;
}

void Network::tick(size_t host) {
  schedule(now_ + kTick, [=, this] { tick(host); });
  Host& machine = hosts_[host];
  if (!machine.mesh || machine.paused) return;
  for (const size_t other : machine.wants) {
    const std::optional<Peer> wanted = peer(host, other);
    if (!wanted) continue;
    machine.mesh->want_link(clock(host), *wanted);
    Bytes payload;
    Writer{payload}.u64(host);
    const bool fits = machine.mesh->try_payload(clock(host), *wanted, machine.payload_bytes);
    payload.resize(fits ? machine.payload_bytes : kMaxPayloadBytes);
    if (Datagram out; machine.talks && machine.mesh->seal(clock(host), *wanted, payload, out)) {
      send(host, out);
      ++machine.payloads_sent;
    }
  }
  drain(host);
}

void Network::drain(size_t host) {
  Host& machine = hosts_[host];
  if (!machine.mesh || machine.paused) return;
  Mesh& mesh = *machine.mesh;
  if (mesh.next_wake() <= clock(host)) mesh.handle_timeout(clock(host));
  for (Datagram out; mesh.poll_transmit(clock(host), out);) send(host, out);
  while (mesh.poll_event()) continue;
  while (const std::optional<DelaySample> sample = mesh.poll_delay_sample()) {
    if (machine.keeps_samples) machine.samples.push_back(*sample);
  }
  const Instant wake_at = now_ + std::max(mesh.next_wake() - clock(host), Duration{100});
  if (machine.wake_at > now_ && machine.wake_at <= wake_at + 100us) return;
  machine.wake_at = wake_at;
  schedule(wake_at, [=, this] {
    if (hosts_[host].wake_at == wake_at) drain(host);
  });
}

void Network::send(size_t host, const Datagram& datagram) {
  Host& sender = hosts_[host];
  Packet packet{sender.address, datagram.to, {datagram.view().begin(), datagram.view().end()}};
  if (sender.spec.nat != Reach::open && !datagram.from_fresh_port) sender.holes[packet.to] = now_;
  if (datagram.from_fresh_port) {
    if (sender.usual_port_only) return;
    packet.from.port = static_cast<uint16_t>(40'000 + fresh_ports_++ % 20'000);
  } else if (sender.spec.nat == Reach::symmetric) {
    packet.from.port = sender.ports.try_emplace(packet.to, 10'000 + sender.ports.size()).first->second;
  }
  if (tap) tap(packet);
  const std::optional<size_t> found = host_at(packet.to);
  if (!found || (drops && drops(packet)) || random_.chance(loss)) return;
  const Host& receiver = hosts_[*found];
  const bool same_lan = *found != host && receiver.address.ip == sender.address.ip;
  if (same_lan != (packet.to != receiver.address && packet.to == receiver.local)) return;
  if (same_lan) return inject({sender.local, packet.to, std::move(packet.bytes)}, lan_delay);
  if (receiver.side != sender.side) return;
  const Duration delay = sender.up_queue + sender.spec.access + 2ms +
                         10ms * std::abs(sender.spec.region - receiver.spec.region) + receiver.spec.access +
                         receiver.down_queue + Duration{random_.below(jitter.count() + 1)};
  inject(std::move(packet), delay);
}

void Network::inject(Packet packet, Duration after) {
  schedule(now_ + after, [this, packet = std::move(packet)]() mutable {
    if (const std::optional<size_t> found = host_at(packet.to)) arrive(*found, std::move(packet));
  });
}

void Network::arrive(size_t host, Packet packet) {
  Host& receiver = hosts_[host];
  if (!receiver.mesh || !passes_nat(receiver, packet, now_, nat_memory)) return;
  if (receiver.paused) {
    if (sockets_[host].size() < 200) sockets_[host].emplace_back(clock(host), std::move(packet));
    return;
  }
  hand_over(host, clock(host), packet);
  drain(host);
}

void Network::hand_over(size_t host, Instant arrived, Packet& packet) {
  if (const auto& [from, by] = hosts_[host].backdates; packet.from == from) arrived -= by;
  Host& receiver = hosts_[host];
  if (const auto received = receiver.mesh->handle_datagram(clock(host), arrived, packet.from, packet.bytes)) {
    ++receiver.payloads_from[Reader{received->payload}.u64()];
  }
}

std::optional<Peer> Network::peer(size_t host, size_t other) const {
  return hosts_[other].mesh ? hosts_[host].mesh->find(hosts_[other].mesh->self().run) : std::nullopt;
}

LinkView Network::link(size_t host, size_t other) const {
  const std::optional<Peer> found = peer(host, other);
  return found ? hosts_[host].mesh->link(*found) : LinkView{};
}

bool Network::everyone_knows_everyone() const {
  const auto running = static_cast<size_t>(
      std::ranges::count_if(hosts_, [](const Host& each) { return each.mesh != nullptr; }));
  return std::ranges::all_of(
      hosts_, [&](const Host& each) { return !each.mesh || each.mesh->members().size() + 1 == running; });
}

void gather(Network& network, size_t members, int regions, Duration joining) {
  Random random{members};
  for (size_t i = 0; i < members; ++i) {
    const size_t kind = i < 3 ? 0 : random.below(20);
    const bool strong = kind < 5;
    const bool slow = kind >= 18;
    network.add({.region = static_cast<int>(i) % regions,
                 .access = from_ms(strong ? random.between(1, 3)
                                   : slow ? random.between(15, 25)
                                          : random.between(4, 8)),
                 .nat = kind < 2     ? Reach::open
                        : kind == 19 ? Reach::symmetric
                                     : Reach::cone,
                 .upload = Rate::from_kbps(strong ? 75'000
                                           : slow ? 2'000
                                                  : 25'000),
                 .clock_offset = from_ms(random.between(-2000, 2000)),
                 .drift = random.between(-50e-6, 50e-6)});
    network.run_for(joining / static_cast<int64_t>(members));
  }
}

}  // namespace tidemesh::test
