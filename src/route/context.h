#pragma once

#include <ranges>

#include "base/flat_map.h"
#include "base/random.h"
#include "base/tuning.h"
#include "control/downlink_budget.h"
#include "control/downlink_room.h"
#include "governor/governor.h"
#include "mesh/mesh.h"
#include "route/failure_detector.h"
#include "route/messages.h"
#include "route/stream_route.h"

namespace tidemesh {

// A routing record on its way out. It may wait a while for a datagram that is going to that peer anyway.
struct Letter {
  Peer to;
  Message message;
  Duration may_wait;
};

// Nobody else can do a bridge's work, and its uplink may narrow at any time. So it is priced as if that work
// were far more, which sends all other work elsewhere.
inline double reserved_for(double crossing_load) {
  constexpr double kTimes = 2.5;
  constexpr double kMostLoad = 1.2;
  return std::min(kTimes * crossing_load, kMostLoad);
}

// What the parts of the router share.
struct RouteContext {
  // A queue up to this long does not count as distance.
  static constexpr Duration kPassingQueue = 25ms;
  static constexpr Duration kNearWithin = 10ms;
  static constexpr Duration kDeadEndLasts = 5s;
  // A gateway that loses 3% more than others is left for one as near, as if it were 12 ms further.
  static constexpr double kMsPerLoss = 400;
  static constexpr float kLossNoiseFactor = 1.5f;
  static constexpr float kLossNoise = 0.01f;
  // That leaves a sixth of their worth, which keeps the spares that a whole region depends on.
  static constexpr double kRoomLostToThrift = 0.6;

  Mesh& mesh;
  Counters& counters;
  const Tuning& tuning;
  Duration deadline;
  Random random;

  FailureDetector failures{peer_health(), deadline};
  FlatMap<StreamId, StreamRoute> streams;
  DownlinkBudget downlink;
  Offer uplink;            // this node's own, as last measured
  size_t group_size = 12;  // how many subscribers one relay should serve with one symbol
  Rate spare;              // what the uplink has left after control traffic
  Rate redundant;          // what it spends on repair symbols of every kind
  // Prices go by the load that cameras would make at their aims, so that a cut does not take away the reason
  // to move. This is that load over the present one.
  double load_scale = 1;
  // Most cameras are about to slow down. Until then every uplink is full, and quotes differ mostly by their
  // age.
  bool cut_under_way = false;
  double crossing_load = 0;  // as in Ways
  double ration = 1;         // the share of its cameras that this node takes
  float usual_loss = 1;      // on the links to its neighbours
  bool swamped = false;      // the uplink is far too small for what it has to carry
  bool cut_off = false;      // it has seen for itself that some source is out of its reach
  bool departing = false;
  bool has_room_for_trunks = false;  // for more direct copies
  Duration uplink_queue{};           // that stands on the way out to the nearest of them
  std::vector<Peer> denounced;       // by Hearsay: relays that are said to spoil, the surest first
  bool subscribes_by_key = false;    // ever since it first struck an upstream
  std::optional<Peer> site_gateway;  // nothing if it is this node
  std::vector<Letter> outbox;

  void send(Peer to, Message message, Duration may_wait = {}) {
    outbox.push_back({to, std::move(message), may_wait});
  }

  // The stream does not come by way of this peer, which is not asked for it again for a while.
  void avoid(Instant now, const StreamRoute& stream, Peer peer, Duration time = kDeadEndLasts) const {
    peer_health().mark({peer, PeerMark::dead_end, now + time, stream.id});
  }
  bool avoids(const StreamRoute& stream, Peer peer) const {
    return peer_health().has(peer, PeerMark::dead_end, stream.id) ||
           peer_health().has(peer, PeerMark::disputed, stream.id);
  }

  float priced_load() const { return static_cast<float>(uplink.load * load_scale); }
  bool leaving() const { return departing; }
  // To more subscribers.
  bool closed() const { return swamped || departing || serves_in_gateways_place(); }
  // On a site, only the gateway has upload for other members' streams. The rest may be asked before the
  // meeting has heard that.
  bool serves_in_gateways_place() const {
    if (!site_gateway) return false;
    for (const StreamRoute& stream : streams) {
      if (!stream.own() && stream.feeds_receivers()) return true;
    }
    return false;
  }
  // What serving every subscriber directly would take.
  Rate demand() const {
    Rate total;
    for (const StreamRoute& stream : streams) total = total + stream.demand();
    return total;
  }

  DownlinkRoom downlink_room() const { return DownlinkRoom{mesh.downlink_strain()}; }
  // Parity and mixes that fill a downlink or a processor make frames late, which calls for more of them. So
  // they count for only this much, from 0 to 1.
  double share_of_worth(double line_room = 1) const {
    const double room = std::min(line_room, 1 - kRoomLostToThrift * health().thrift());
    return std::max(room * room, DownlinkRoom::kLeast);
  }
  // The mean loss weight of those who depend on this node, as far as it has room for their parity. Speech
  // keeps its usual share.
  double weight_for_parity(const StreamRoute& stream) const {
    const double weight = stream.total_loss_weight() / std::max<double>(stream.dependents(), 1);
    const double most = downlink_room().most_loss_weight();
    return is_picture(stream.id)
               ? std::min(std::lerp(weight, std::min(weight, 1.0), health().thrift()) * share_of_worth(),
                          most)
               : std::min(weight, std::max(most, 1.0));
  }

  // Call a few times a second.
  void measure_usual_loss() {
    std::vector<float> losses;
    for (const Peer peer : mesh.neighbours()) losses.push_back(loss_of(peer));
    usual_loss = median(std::move(losses)).value_or(1);
  }

  // Call ten times a second. The nearest are asked, as a link that opened behind the queue cannot see it.
  void measure_uplink_queue() {
    constexpr size_t kAsked = 5;
    std::vector<Duration> queues;
    for (const Peer peer : mesh.neighbours() | std::views::take(kAsked))
      queues.push_back(mesh.link(peer).queue_only_out());
    uplink_queue = median(std::move(queues)).value_or(Duration{});
  }

  // Its frames are late at times by whichever way they come, since one of its two ends stalls.
  bool is_late_anyway(const StreamRoute& stream) const {
    return peer_health().stalls() || stream.source_stalls();
  }
  Governor& governor() const { return mesh.governor(); }
  const LocalHealth& health() const { return governor().health(); }
  PeerHealth& peer_health() const { return governor().peer_health(); }

  // The round trip by which peers are ranked. It ignores jitter and passing queues, so that choices do not
  // flap, yet shows at once when a peer has turned badly slow. Loss counts as distance. This node's own
  // upload does not: it delays nothing that comes, and would hide which links opened behind it.
  Duration distance(Peer peer) const {
    const LinkView& link = mesh.link(peer);
    return std::max(link.base_rtt, link.rtt - uplink_queue - kPassingQueue) +
           from_ms(kMsPerLoss * excess_loss(peer));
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
  // In the same place: no further than a slow last mile would explain.
  bool is_near(Peer peer) const { return distance(peer) <= nearest() + kNearWithin; }
};

}  // namespace tidemesh
