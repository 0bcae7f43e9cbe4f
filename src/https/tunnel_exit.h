#pragma once

#include <deque>

#include "https/consent.h"
#include "https/opening.h"
#include "https/packet_socket.h"
#include "https/upload.h"
#include "platform/udp_socket.h"

namespace tidemesh::https {

// The far end of one node's Tunnel: a UDP port that sends and receives in its place. The datagrams are sealed
// between that node and its peers, so nothing here can read them.
class TunnelExit {
 public:
  // `own` are the addresses of the node that keeps it, which outlive it. `on_work` asks for a call of tend().
  TunnelExit(boost::asio::io_context& io, std::shared_ptr<PacketSocket> socket, UdpSocket port,
             const Seed& meeting_secret, const std::vector<Address>& own, std::function<void()> on_work);
  TunnelExit(const TunnelExit&) = delete;
  ~TunnelExit();

  // One that is not admitted gets only what it takes to wait for a chair.
  void tend(Instant now, bool is_admitted, Upload& upload);
  // When something may be sent, if the upload has a turn for it then.
  Instant next_wake() const;
  size_t take_uncounted_bytes() { return socket_->take_uncounted_bytes(); }
  bool is_open() const { return socket_->is_open(); }

 private:
  struct Waiting {
    Instant since;
    Address peer;
    Bytes datagram;
  };
  // One direction, which behaves like a line of its own with a short queue.
  struct Way {
    std::deque<Waiting> queue;
    Allowance pace;

    void add(Instant now, const Address& peer, ByteView datagram);
    std::optional<Waiting> take(Instant now, Rate rate);
    Instant next_wake() const { return queue.empty() ? kNever : pace.next(); }
  };

  void take_packet(ByteView packet);
  void receive(Instant now);
  bool send_out(Instant now, Rate rate, Upload& upload);
  bool send_in(Instant now, Rate rate, Upload& upload);

  struct Port {
    UdpSocket socket;
    bool is_readable = true;
  };

  boost::asio::io_context& io_;
  std::shared_ptr<PacketSocket> socket_;
  std::shared_ptr<Port> port_;  // its handler may outlive this
  Consent consent_;
  const std::vector<Address>& own_;
  std::function<void()> on_work_;
  Way out_;
  Way in_;
  Instant heard_at_;
};

}  // namespace tidemesh::https
