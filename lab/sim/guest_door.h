#pragma once

#include <map>

#include "base/periodic.h"
#include "guest/guests.h"
#include "node/node.h"
#include "session/guest_session.h"
#include "sim/guest_wire.h"
#include "sim/tcp_stream.h"

namespace tidemesh::lab {

// Joins a simulated node's guests to the network, as the daemon's GuestPort does.
class GuestDoor {
 public:
  GuestDoor(Node& node, Instant now);

  void handle_datagram(Instant now, Instant arrived, const Address& from, ByteView bytes);
  void handle_segment(Instant now, const Address& from, ByteView bytes);
  void tend(Instant now);
  bool poll_transmit(Instant now, Datagram& out);
  Instant next_wake() const;

 private:
  struct Connection {
    Address from;
    uint32_t name;
    webrtc::Sctp sctp;
    GuestSession session;
    Instant heard_at;
    std::optional<guest_wire::Flight> flight;  // to be answered
  };

  void do_chores(Instant now);
  bool poll_datagram(Instant now, Datagram& out);
  bool poll_packet(Instant now, Datagram& out);
  Instant next_packet_at() const;

  Node& node_;
  guest::Guests& guests_;
  std::map<guest::GuestId, Connection> connections_;
  TcpStreams streams_;
  guest::GuestId next_id_ = 1;
  guest::GuestId served_last_ = 0;
  Periodic chores_;
};

}  // namespace tidemesh::lab
