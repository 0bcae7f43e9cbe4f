#pragma once

#include <list>

#include "daemon/guest_port.h"
#include "https/server.h"
#include "https/tunnel_exit.h"

namespace tidemesh {

// Joins the HTTPS server to a node. A guest's WebSocket goes to the guests' port, and a node's gets a
// tunnel's exit. All that they send is paced and counted with what goes to guests.
class WebDoor : https::Upload {
 public:
  struct Parts {
    asio::io_context& io;
    Address bound;  // the node's UDP socket
    Node& node;
    GuestPort& guests;
    size_t most_guests;
    std::function<void()> on_work;  // asks for a turn of the node
  };

  static Result<std::unique_ptr<WebDoor>> open(Parts parts, const DoorName& name,
                                               const https::Certificate::Files& files);
  WebDoor(Parts parts, const DoorName& name, asio::ip::tcp::acceptor acceptor,
          https::Certificate certificate);

  void set_addresses(std::vector<Address> own) { sort_unique(addresses_ = std::move(own)); }
  // Is shown all that comes by UDP. True if it was a tunnel's probe.
  bool handle_datagram(const Address& from, ByteView bytes);
  // Like the node's. All but the answers to probes is sent here and now.
  bool poll_transmit(Instant now, Datagram& out);
  // Call it once nothing else is to be sent, so that they get only what the meeting leaves.
  void serve_strangers(Instant now) { server_.tend(now); }
  Instant next_wake() const;

 private:
  struct Tunnel {
    PeerId node;
    Key probe_token;
    bool is_admitted;
    std::unique_ptr<https::TunnelExit> exit;
    std::optional<Address> probed_from;
    Allowance answers;
  };

  Rate room() const override { return parts_.node.guests().room(); }
  bool has_turn(Instant now) const override { return parts_.node.guests().has_turn(now); }
  void count_sent(Instant now, size_t bytes) override { parts_.node.guests().count_sent(now, bytes, true); }

  void take(const Address& from, const https::Caller& caller, std::shared_ptr<https::PacketSocket> socket);
  bool is_admitted(const PeerId& node) const;
  bool make_room_for(const PeerId& node);

  Parts parts_;
  Seed secret_;
  std::vector<Address> addresses_;
  std::list<Tunnel> tunnels_;
  Periodic chores_;
  https::Server server_;
};

}  // namespace tidemesh
