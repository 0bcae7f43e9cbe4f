#pragma once

#include "daemon/guest_tcp.h"
#include "session/guest_session.h"
#include "webrtc/endpoint.h"

namespace tidemesh {

// Joins a node's guests to WebRTC. Their datagrams share the node's UDP socket, so whatever lets members
// reach it lets guests too, and they may use the same port by TCP.
class GuestPort {
 public:
  // `on_work` asks for a turn of the node.
  GuestPort(asio::io_context& io, const Address& bound, Node& node, std::function<void()> on_work);

  // False if it is the mesh's.
  bool handle_datagram(Instant now, Instant arrived, const Address& from, ByteView bytes);
  // Passes on what the guests and the node have for each other.
  void tend(Instant now);
  // Like the node's. What goes by TCP is sent here and now.
  bool poll_transmit(Instant now, Datagram& out);
  Instant next_wake() const;

 private:
  bool handle_packet(Instant now, Instant arrived, const webrtc::Path& from, ByteView bytes);
  void take_events(Instant now);
  void do_chores(Instant now);

  Node& node_;
  webrtc::Endpoint endpoint_;
  GuestTcp tcp_;
  webrtc::Endpoint::CanTake can_take_;
  Outline outline_;
  std::map<guest::GuestId, GuestSession> sessions_;
  Periodic chores_;
};

}  // namespace tidemesh
