#pragma once

#include <deque>
#include <span>

#include "network/stranger.h"
#include "node/node.h"
#include "sim/mail.h"

namespace tidemesh::lab {

// No datagram reaches another peer sooner, even where the scenario puts no distance between them.
inline constexpr Duration kLeastDelay = 100us;

// One peer's connection in the simulator: its port, whoever floods it, and its socket's buffer.
class Line {
 public:
  struct Arrival {
    Duration at;
    PacketPtr packet;
  };

  // `inboxes` has one for each peer.
  Line(const Scenario& scenario, const Cast& cast, PeerIndex peer, std::span<Inbox> inboxes);

  void send(Duration now, PacketPtr packet);
  void expect_to_send(const Address& to) const;

  // Call this at the start of each window. It has the node, if any, expect what will come before `end`.
  void collect(Duration end, Node* node);
  // No datagram that is still outside the downlink can reach the socket before this.
  Duration next_due() const;
  // Takes the next one through the downlink. If it gets through and `listening`, it joins the socket's
  // buffer.
  void admit_next(bool listening);

  // When the first datagram in the socket's buffer arrived or will arrive; Duration::max() if there is none.
  Duration next_arrival() const { return socket_.empty() ? Duration::max() : socket_.front().at; }
  Arrival read();
  void close_socket() { socket_.clear(); }

  Port& port() { return port_; }
  const Port& port() const { return port_; }
  Stranger& stranger() { return stranger_; }

 private:
  void post(Duration now, const Envelope& envelope, PacketPtr packet);
  PacketPtr next_from_outside();

  Port port_;
  Stranger stranger_;
  std::span<Inbox> inboxes_;
  Inbox& inbox_;
  uint64_t next_serial_;
  std::deque<Arrival> socket_;
};

}  // namespace tidemesh::lab
