#pragma once

#include <map>

#include "base/periodic.h"
#include "guest/guests.h"
#include "node/node.h"
#include "session/guest_session.h"
#include "session/guest_transfers.h"
#include "sim/guest_wire.h"
#include "sim/tcp_stream.h"
#include "webrtc/openings.h"
#include "webrtc/stun.h"
#include "webrtc/turns.h"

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

  bool make_room(Instant now, const Address& from, uint32_t name);
  void open(const Address& from, uint32_t name);
  void forget(Instant now, guest::GuestId id);
  void do_chores(Instant now);
  void take_notices();
  bool poll_datagram(Instant now, Datagram& out);
  bool poll_packet(Instant now, Datagram& out);
  Instant due_at(guest::GuestId id) const;
  bool has_room(guest::GuestId id) const { return streams_.has_room(connections_.at(id).from); }
  Instant next_packet_at() const;

  Node& node_;
  guest::Guests& guests_;
  Outline outline_;
  std::map<guest::GuestId, Connection> connections_;
  boost::container::flat_map<uint32_t, guest::GuestId> ids_;  // by name
  TcpStreams streams_;
  std::deque<std::pair<webrtc::Transaction, Address>> reflections_;  // owed to guests who are linking up
  guest::GuestId next_id_ = 1;
  webrtc::Openings openings_;
  webrtc::Turns turns_;
  GuestTransfers transfers_{node_, [this](guest::GuestId id) {
                              turns_.touch(id);
                              return &connections_.at(id).sctp;
                            }};
  Periodic chores_;
};

}  // namespace tidemesh::lab
