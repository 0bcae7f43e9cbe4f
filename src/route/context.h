#pragma once

#include "base/flat_map.h"
#include "base/ramp.h"
#include "base/random.h"
#include "base/tuning.h"
#include "mesh/mesh.h"
#include "route/messages.h"
#include "route/stream_route.h"

namespace tidemesh {

// A routing record on its way out. It may wait a while for a datagram that is going to that peer anyway.
struct Letter {
  Peer to;
  Message message;
  Duration may_wait;
};

// What the parts of the router share.
struct RouteContext {
  // A queue up to this long does not count as distance.
  static constexpr Duration kPassingQueue = 25ms;
  // A gateway that loses 3% more than others is left for one as near, as if it were 12 ms further.
  static constexpr double kMsPerLoss = 400;
  static constexpr float kLossNoiseFactor = 1.5f;
  static constexpr float kLossNoise = 0.01f;
  // As the pressure on the processor rises to this, a viewer gives up the guardians that it can do without.
  // Beyond it, it gives up parity.
  static constexpr double kLightPressure = 1.0 / 3;
  // It also gives up parity as the queue on its downlink grows from one of these to the other.
  static constexpr Duration kStrainFrom = 3ms;
  static constexpr Duration kStrainTo = 7ms;

  Mesh& mesh;
  Counters& counters;
  const Tuning& tuning;
  Duration deadline;
  Random random;

  FlatMap<StreamId, StreamRoute> streams;
  Offer uplink;             // this node's own, as last measured
  size_t group_size = 12;   // how many subscribers one relay should serve with one symbol
  Rate spare;               // what the uplink has left after control traffic
  Rate mixing;              // what it spends on its wards
  double cpu_pressure = 0;  // for this and the next, see CpuLimit
  Duration cpu_stall{};
  double ration = 1;     // the share of its cameras that this node takes
  float usual_loss = 1;  // on the links to its neighbours
  Room room = Room::free;
  std::vector<Peer> convicted;  // by Trust: relays that are believed in nobody's name, and given no work
  std::optional<Peer> site_gateway;  // nothing if it is this node
  std::vector<Letter> outbox;

  void send(Peer to, Message message, Duration may_wait = {}) {
    outbox.push_back({to, std::move(message), may_wait});
  }

  bool leaving() const { return room == Room::leaving; }
  // To more subscribers.
  bool closed() const { return room >= Room::swamped; }

  // Parity and mixes that fill a downlink or a processor make frames late, which calls for more of them. So
  // they count for only this much, from 0 to 1.
  float parity_room() const {
    const double downlink = ramp(to_ms(mesh.downlink_strain()), to_ms(kStrainTo), to_ms(kStrainFrom));
    const double processor = ramp(cpu_pressure, 1, kLightPressure);
    return static_cast<float>(std::min(downlink, processor));
  }

  // Call a few times a second.
  void measure_usual_loss() {
    std::vector<float> losses;
    for (const Peer peer : mesh.neighbours()) losses.push_back(loss_of(peer));
    usual_loss = median(std::move(losses)).value_or(1);
  }

  Duration one_way(Peer peer) const { return mesh.link(peer).rtt / 2; }

  // The round trip by which peers are ranked. It ignores jitter and passing queues, so that choices do not
  // flap, yet shows at once when a peer has turned badly slow. Loss counts as distance.
  Duration distance(Peer peer) const {
    const LinkView& link = mesh.link(peer);
    return std::max(link.base_rtt, link.rtt - kPassingQueue) + from_ms(kMsPerLoss * excess_loss(peer));
  }

  // What a peer's own last mile seems to lose, beyond what the estimates' noise explains.
  float excess_loss(Peer peer) const {
    return std::max(loss_of(peer) - usual_loss * kLossNoiseFactor - kLossNoise, 0.f);
  }
  float loss_of(Peer peer) const { return std::min(mesh.link(peer).loss_in, mesh.link(peer).loss_out); }

  // Of the way from the source to this node, on idle links.
  Duration length_through(const Upstream& upstream) const {
    return upstream.feed.length + mesh.link(upstream.peer).base_rtt / 2;
  }

  // The distance of the nearest neighbour: mostly this node's own last mile, and the yardstick for "near".
  // It must rise with the others when that last mile turns slow, or every gateway would seem too far.
  Duration nearest() const {
    const auto neighbours = mesh.neighbours();
    return neighbours.empty() ? Duration{} : distance(neighbours.front());
  }
};

}  // namespace tidemesh
