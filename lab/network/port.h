#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "network/drop_tail.h"
#include "network/nat.h"
#include "network/path_loss.h"
#include "scenario/cast.h"

// The link model of docs/scenarios.md. A datagram's journey has two halves, and each touches the state of one
// peer only, so peers can be spread over threads or hosts without a lock:
//
//   sender's Port::send       NAT, uplink queue, last mile, cuts, loss, the path's delay, jitter, duplicates
//   receiver's Port::receive  loss, downlink queue, last mile, NAT, corruption
//
// Every moment is true time since the start of the run.
namespace tidemesh::lab {

inline constexpr size_t kPacketHeaderBytes = 28;

// A datagram between the two halves. Plain bytes, so it can be sent to another host as it is.
struct Envelope {
  Duration due{};  // when it reaches the network's end of the receiver's last mile
  PeerIndex receiver = 0;
  Address from;  // as the receiver will see it
  Address to;
};

// What became of one datagram: no envelope if it was lost, two if it was duplicated.
struct Copies {
  std::array<Envelope, 2> envelopes;
  size_t count = 0;

  const Envelope* begin() const { return envelopes.data(); }
  const Envelope* end() const { return envelopes.data() + count; }
};

// One peer's attachment to the network. It lasts through the peer's crashes, as a router would.
class Port {
 public:
  // The scenario and the cast must outlive it.
  Port(const Scenario& scenario, const Cast& cast, PeerIndex peer, AddressPlan plan = {});

  // The peer offers a datagram of `size` bytes to its uplink.
  Copies send(Duration now, const Address& to, size_t size);
  // When the datagram reaches the peer's socket, or nothing if it never does. Call it in the order of `due`,
  // at about that time. It may flip a bit of `bytes`.
  std::optional<Duration> receive(const Envelope& envelope, MutableBytes bytes);

  // Hints: see base/prefetch.h.
  void expect_to_send(PeerIndex to) const {
    prefetch(paths_[to]);
    nat_.expect(to);
  }
  void expect_to_receive(PeerIndex from) const { nat_.expect(from); }

  void set_link(const LinkSpec& link) { link_ = link; }
  void move(Place place) { nat_.move(place); }
  // From now on, all that is sent to these peers is lost, and only that.
  void cut_off(std::span<const PeerIndex> peers);

  const LinkSpec& link() const { return link_; }
  const Address& outside() const { return nat_.outside(); }

 private:
  struct Path {
    PathLoss loss;
    int32_t one_way_us = 0;  // between the regions' cores
    bool nats_allow = true;
    bool cut = false;
  };

  bool happens(double probability) { return probability > 0 && random_.chance(probability); }
  Duration draw_jitter();

  const NetworkSpec& network_;
  LinkSpec link_;
  Random random_;
  NatBox nat_;
  DropTail uplink_;
  DropTail downlink_;
  std::vector<Path> paths_;  // by receiver
};

}  // namespace tidemesh::lab
