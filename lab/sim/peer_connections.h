#pragma once

#include <functional>

#include "network/addresses.h"
#include "sim/peer_connection.h"
#include "sim/tcp_stream.h"

namespace tidemesh::lab {

// A browser's side of the network. Each connection has a socket of its own, and so its own port in a NAT.
class PeerConnections {
 public:
  using Make = std::function<std::unique_ptr<PeerConnection>(const guest::Door&)>;
  // A system does not soon use a port again, so one that follows another goes on from its latest socket.
  PeerConnections(Make make, bool by_tcp, SocketIndex latest = 0)
      : make_(std::move(make)), by_tcp_(by_tcp), latest_(latest) {}
  SocketIndex latest() const { return latest_; }

  // It is closed once the page lets go of it.
  std::shared_ptr<PeerConnection> dial(const guest::Door& door);
  void add(std::shared_ptr<PeerConnection> connection);

  void handle_datagram(Instant now, SocketIndex socket, const Address& from, ByteView bytes);
  // Gives the socket that it leaves by.
  std::optional<SocketIndex> poll_transmit(Instant now, Datagram& out);
  Instant next_wake() const;

 private:
  struct Socket {
    std::shared_ptr<PeerConnection> connection;  // null once closed
    TcpStreams streams;

    bool poll_packet(Instant now, Datagram& out);
    bool poll_segment(Instant now, Datagram& out);
  };

  const Make make_;
  const bool by_tcp_;
  std::map<SocketIndex, Socket> sockets_;
  SocketIndex latest_ = 0;
};

}  // namespace tidemesh::lab
