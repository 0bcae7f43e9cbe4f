#pragma once

#include "daemon/guest_tcp.h"
#include "daemon/worker.h"
#include "field/bridge.h"
#include "https/packet_socket.h"
#include "session/guest_chair.h"
#include "session/guest_session.h"
#include "session/guest_transfers.h"
#include "webrtc/endpoint.h"

namespace tidemesh {

// Joins a node's guests to WebRTC. Their datagrams share the node's UDP socket, so whatever lets members
// reach it lets guests too, and they may use the same port by TCP.
class GuestPort {
 public:
  // `on_work` asks for a turn of the node.
  GuestPort(asio::io_context& io, const Address& bound, Node& node, std::function<void()> on_work,
            GuestChair::MakeMinutes make_minutes);
  GuestPort(const GuestPort&) = delete;
  ~GuestPort();

  // A guest who has come by the web door. The socket's packets are those of SCTP.
  void take(const Address& from, const Key& connection, const std::shared_ptr<https::PacketSocket>& socket);
  // A hint, for before a batch is handled.
  void expect_datagrams(std::span<const Address> from) const { endpoint_.expect_packets(from); }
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
  void handle_message(Instant now, guest::GuestId id, const webrtc::Message& message);
  void do_chores(Instant now);
  void take_notices();
  bool has_room(const webrtc::Path& path) const;
  void sweep_web_sockets();

  Node& node_;
  webrtc::Endpoint endpoint_;
  std::function<void()> on_work_;
  GuestChair::MakeMinutes make_minutes_;
  GuestTcp tcp_;
  std::map<webrtc::Path, std::shared_ptr<https::PacketSocket>> web_sockets_;
  webrtc::Endpoint::CanTake can_take_;
  Outline outline_;
  std::map<guest::GuestId, GuestSession> sessions_;
  std::map<guest::GuestId, GuestChair> chairs_;  // those that have asked for anything
  GuestTransfers transfers_{node_, [this](guest::GuestId id) { return endpoint_.association(id); }};
  field::Bridge bridge_;
  Periodic chores_;
  Worker handshakes_;
};

}  // namespace tidemesh
