#include "sim/guest_door.h"

#include "wire/fields.h"

namespace tidemesh::lab {
namespace {

// As in the daemon.
constexpr Duration kChoreGap = 100ms;
constexpr Duration kSilence = 5s;
constexpr size_t kMostConnections = 512;

}  // namespace

GuestDoor::GuestDoor(Node& node, Instant now)
    : node_(node), guests_(node.guests()), chores_(kChoreGap, now) {}

void GuestDoor::handle_datagram(Instant now, Instant arrived, const Address& from, ByteView bytes) {
  if (const auto bare = webrtc::read_bare_request(bytes)) return reflections_.push_back({*bare, from});
  const std::optional<guest_wire::Packet> packet = guest_wire::read(bytes);
  if (!packet) return;
  const auto* flight = get_if<guest_wire::Flight>(&packet->content);
  if (flight && flight->target != RunTag{} && node_.pass_check(flight->target, from)) return;
  if (!ids_.contains(packet->connection)) {
    if (!flight || flight->number > 0 || !make_room(now, from, packet->connection)) return;
    open(from, packet->connection);
  }
  const guest::GuestId id = ids_.at(packet->connection);
  Connection& connection = connections_.at(id);
  turns_.touch(id);
  if (flight) connection.from = from;
  if (from != connection.from) return;
  connection.heard_at = now;
  if (flight) {
    connection.flight = *flight;
    return;
  }
  const bool was_open = connection.sctp.is_open();
  connection.sctp.handle_packet(webrtc::time_of_arrival(now, arrived), get<ByteView>(packet->content));
  if (connection.sctp.is_open() && !was_open)
    connection.sctp.send({guest::reliable_channel, guest_wire::padding()});
  while (const std::optional<webrtc::Message> message = connection.sctp.poll_message()) {
    if (message->channel == guest::api_channel) {
      connection.session.handle(now, message->bytes);
    } else if (message->channel == guest::file_channel) {
      transfers_.handle(now, id, message->bytes);
    } else if (std::optional<guest::Request> request = guest::decode_request(message->bytes)) {
      guests_.handle(now, id, std::move(*request));
      if (guests_.is_lane(id)) connection.sctp.forgive_losses();
    }
  }
}

// By webrtc::Endpoint's rations, but with no round trip for a cookie.
bool GuestDoor::make_room(Instant now, const Address& from, uint32_t name) {
  using Sender = webrtc::Openings::Sender;
  if (!openings_.take(now, from, name, Sender::unknown) && !openings_.take(now, from, name, Sender::reached))
    return false;
  if (connections_.size() < kMostConnections) return true;
  const auto unproven =
      std::ranges::find_if(connections_, [](const auto& each) { return !each.second.sctp.is_open(); });
  if (unproven == connections_.end()) return false;
  forget(now, unproven->first);
  return true;
}

void GuestDoor::open(const Address& from, uint32_t name) {
  const guest::GuestId id = ids_[name] = next_id_++;
  connections_.emplace(id, Connection{from, name, webrtc::Sctp{id}, {node_, outline_, id}});
  guests_.connect(id, guest_wire::fingerprint_of(name));
}

void GuestDoor::forget(Instant now, guest::GuestId id) {
  guests_.disconnect(now, id);
  transfers_.forget(id);
  ids_.erase(connections_.at(id).name);
  connections_.erase(id);
  turns_.erase(id);
}

void GuestDoor::handle_segment(Instant now, const Address& from, ByteView bytes) {
  streams_.open(from, TcpStream::Role::accepts);
  for (const Bytes& packet : streams_.handle_segment(now, from, bytes))
    handle_datagram(now, now, from, packet);
}

void GuestDoor::do_chores(Instant now) {
  for (auto at = connections_.begin(); at != connections_.end();) {
    auto& [id, connection] = *at++;
    turns_.touch(id);
    const LineReport report = connection.sctp.take_report();
    guests_.report(now, id, report);
    transfers_.report(now, id, report);
    connection.session.send_news(now, connection.sctp, transfers_.window(id));
    if (connection.sctp.has_ended() || now - connection.heard_at > kSilence) forget(now, id);
  }
  streams_.close_those_silent_since(now - kSilence);
}

void GuestDoor::tend(Instant now) {
  if (connections_.empty()) return;
  if (chores_.due(now)) do_chores(now);
  take_notices();
  transfers_.send(now);
}

void GuestDoor::take_notices() {
  while (const std::optional<guest::Outgoing> outgoing = guests_.poll_notice()) {
    const auto& [to, notice, expires, urgent] = *outgoing;
    const auto found = connections_.find(to);
    if (found == connections_.end()) continue;
    found->second.sctp.send({guests_.channel_of(*outgoing), guest::encode(notice), expires, urgent});
    turns_.touch(to);
  }
}

bool GuestDoor::poll_transmit(Instant now, Datagram& out) {
  return streams_.poll_segment(now, out) || poll_datagram(now, out) || streams_.poll_segment(now, out);
}

// As in the daemon, what goes by TCP is counted when the system takes it, and not when it is sent.
bool GuestDoor::poll_datagram(Instant now, Datagram& out) {
  if (const size_t bytes = streams_.take_uncounted_bytes()) guests_.count_sent(now, bytes, false);
  if (!reflections_.empty() && guests_.has_turn(now)) {
    const auto [transaction, to] = reflections_.front();
    reflections_.pop_front();
    guest_wire::fill(out, to, webrtc::write_bare_answer(transaction, to));
    guests_.count_sent(now, out.packet_bytes(), true);
    return true;
  }
  while (!connections_.empty() && guests_.has_turn(now) && poll_packet(now, out)) {
    TcpStream* stream = streams_.find(out.to);
    guests_.count_sent(now, out.packet_bytes() + (stream ? webrtc::kTcpExtraBytes : 0),
                       next_packet_at() <= now);
    take_notices();
    if (!stream) return true;
    stream->send(out.view());
  }
  return false;
}

bool GuestDoor::poll_packet(Instant now, Datagram& out) {
  const auto send = [&](guest::GuestId id) {
    Connection& connection = connections_.at(id);
    if (const auto flight = std::exchange(connection.flight, std::nullopt)) {
      guest_wire::write({connection.name, *flight}, connection.from, out);
      return true;
    }
    const Bytes packet = connection.sctp.poll_packet(now);
    if (!packet.empty()) guest_wire::write({connection.name, packet}, connection.from, out);
    return !packet.empty();
  };
  const auto may_send = [&](guest::GuestId id) {
    if (has_room(id)) return true;
    connections_.at(id).sctp.hold_back();
    return false;
  };
  return turns_.take(now, std::bind_front(&GuestDoor::due_at, this), may_send, send);
}

Instant GuestDoor::due_at(guest::GuestId id) const {
  const Connection& connection = connections_.at(id);
  return connection.flight ? kLongAgo : connection.sctp.next_wake();
}

Instant GuestDoor::next_packet_at() const {
  return turns_.next(std::bind_front(&GuestDoor::due_at, this), std::bind_front(&GuestDoor::has_room, this));
}

Instant GuestDoor::next_wake() const {
  if (connections_.empty()) return streams_.next_wake();
  return std::min({chores_.next(), std::max(next_packet_at(), guests_.next_turn()), streams_.next_wake()});
}

}  // namespace tidemesh::lab
