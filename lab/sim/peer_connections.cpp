#include "sim/peer_connections.h"

#include "base/check.h"

namespace tidemesh::lab {

std::shared_ptr<PeerConnection> PeerConnections::dial(const guest::Door& door) {
  std::shared_ptr<PeerConnection> connection = make_(door);
  add(connection);
  return connection;
}

void PeerConnections::add(std::shared_ptr<PeerConnection> connection) {
  TM_CHECK(sockets_.size() < kGuestSockets);
  do latest_ = (latest_ + 1) % kGuestSockets;
  while (sockets_.contains(latest_));
  sockets_[latest_].connection = std::move(connection);
}

void PeerConnections::handle_datagram(Instant now, SocketIndex socket, const Address& from, ByteView bytes) {
  const auto found = sockets_.find(socket);
  if (found == sockets_.end() || !found->second.connection) return;
  auto& [connection, streams] = found->second;
  if (!by_tcp_) return connection->handle_datagram(now, from, bytes);
  for (const Bytes& packet : streams.handle_segment(now, from, bytes))
    connection->handle_datagram(now, from, packet);
}

bool PeerConnections::Socket::poll_packet(Instant now, Datagram& out) {
  return connection && (connection->poll_transmit(now, out) ||
                        (connection.use_count() == 1 && std::exchange(connection, nullptr)->close(out)));
}

bool PeerConnections::Socket::poll_segment(Instant now, Datagram& out) {
  while (poll_packet(now, out)) streams.open(out.to, TcpStream::Role::dials).send(out.view());
  return streams.poll_segment(now, out);
}

std::optional<SocketIndex> PeerConnections::poll_transmit(Instant now, Datagram& out) {
  for (auto at = sockets_.begin(); at != sockets_.end();) {
    auto& [index, socket] = *at;
    if (by_tcp_ ? socket.poll_segment(now, out) : socket.poll_packet(now, out)) return index;
    at = socket.connection ? std::next(at) : sockets_.erase(at);
  }
  return std::nullopt;
}

Instant PeerConnections::next_wake() const {
  Instant at = kNever;
  for (const auto& [index, socket] : sockets_)
    at = std::min({at, socket.connection ? socket.connection->next_wake() : kLongAgo,
                   by_tcp_ ? socket.streams.next_wake() : kNever});
  return at;
}

}  // namespace tidemesh::lab
