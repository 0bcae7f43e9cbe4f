#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "network/access_line.h"
#include "network/clumps.h"
#include "network/nat.h"
#include "network/path_loss.h"
#include "network/stalls.h"
#include "scenario/cast.h"

// The link model of docs/scenarios.md. A datagram's journey has two halves, and each touches the state of one
// line only, so lines can be spread over threads or hosts without a lock:
//
//   sender's Port::send       NAT, uplink queue, last mile, cuts, loss, the path's delay, jitter, duplicates
//   receiver's Port::receive  loss, downlink queue, last mile, NAT, corruption, stalls, clumps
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

  bool is_on_lan() const { return peer_on_lan_at(to).has_value(); }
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
  // The scenario and the cast must outlive it. All but the first peer of a site are given that one's port,
  // whose line they share. They must then be used on one thread, and in the order of time.
  Port(const Scenario& scenario, const Cast& cast, PeerIndex peer, AddressPlan plan = {},
       const Port* first_on_line = nullptr);

  // When a datagram that the node sends at `now` gets past its Wi-Fi. Call send() then.
  Duration on_air_at(Duration now) const { return stalls_.release(now); }
  // Whether a datagram to there is offered to the uplink. Otherwise the LAN has it, or the NAT drops it.
  bool leaves_site(const Address& to) const;
  // The peer offers a datagram of `size` bytes to the network.
  Copies send(Duration now, const Address& to, size_t size, bool from_fresh_port = false,
              SocketIndex socket = 0);
  // When the datagram reaches the peer's socket, or nothing if it never does. Call it in the order of `due`,
  // at about that time. It may flip a bit of `bytes`.
  std::optional<Duration> receive(const Envelope& envelope, MutableBytes bytes);
  // Which of a guest's sockets that is.
  std::optional<SocketIndex> socket_for(const Envelope& envelope);

  // Hints: see base/prefetch.h.
  void expect_to_send(PeerIndex to) const {
    prefetch(paths_[to]);
    nat_.expect(to);
  }
  void expect_to_receive(PeerIndex from) const { nat_.expect(from); }

  void set_link(Duration now, const LinkSpec& link);
  void move(Place place) { nat_.move(place); }
  // From now on, all that is sent to these peers is lost, and only that.
  void cut_off(std::span<const PeerIndex> peers);

  const LinkSpec& link() const { return link_; }
  const Address& outside() const { return nat_.outside(); }
  // Where its node believes that it is.
  Address own_address() const { return site_ ? plan_.on_lan(peer_) : plan_.inside(peer_); }

 private:
  struct Path {
    PathLoss loss;
    int32_t one_way_us = 0;  // between the regions' cores
    int32_t jitter_us = 0;   // of the receiver's last mile
    bool nats_allow = true;
    bool cut = false;
    bool to_site = false;
  };

  std::optional<PeerIndex> colleague_at(const Address& address) const;
  bool happens(double probability) { return probability > 0 && random_.chance(probability); }
  Duration draw_jitter(const Path& path);

  const NetworkSpec& network_;
  const Cast& cast_;
  PeerIndex peer_;
  std::optional<SiteIndex> site_;
  AddressPlan plan_;
  LinkSpec link_;
  int32_t jitter_us_;
  Random random_;
  NatBox nat_;
  std::shared_ptr<AccessLine> line_;
  DropTail lan_;
  Stalls stalls_;
  Clumps clumps_;
  std::vector<Path> paths_;  // by receiver
};

}  // namespace tidemesh::lab
