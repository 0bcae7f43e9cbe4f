#include "sim/guest_door.h"

#include "base/overloaded.h"
#include "client/codec.h"

namespace tidemesh::lab {
namespace {

// As in the daemon.
constexpr Duration kChoreGap = 100ms;
constexpr Duration kSilence = 5s;

}  // namespace

GuestDoor::GuestDoor(Node& node, Instant now)
    : node_(node), guests_(node.guests()), chores_(kChoreGap, now) {}

void GuestDoor::handle_datagram(Instant now, const Address& from, ByteView bytes) {
  const std::optional<guest_wire::Packet> packet = guest_wire::read(bytes);
  if (!packet) return;
  const auto* flight = get_if<guest_wire::Flight>(&packet->content);
  if (flight && flight->target != RunTag{} && node_.pass_check(flight->target, from)) return;
  auto found =
      std::ranges::find(connections_, packet->connection, [](const auto& each) { return each.second.name; });
  if (found == connections_.end()) {
    if (!flight || flight->number > 0) return;
    found =
        connections_.emplace(next_id_, Connection{from, packet->connection, webrtc::Sctp{next_id_}}).first;
    guests_.connect(next_id_++, guest_wire::fingerprint_of(packet->connection));
  }
  auto& [id, connection] = *found;
  if (from != connection.from) return;
  connection.heard_at = now;
  if (flight) {
    connection.flight = *flight;
    return;
  }
  connection.sctp.handle_packet(now, get<ByteView>(packet->content));
  while (const std::optional<webrtc::Message> message = connection.sctp.poll_message())
    handle_message(now, id, *message);
}

void GuestDoor::handle_message(Instant now, guest::GuestId id, const webrtc::Message& message) {
  if (message.channel != guest::api_channel)
    return guests_.handle(now, id, guest::decode_request(message.bytes).value());
  std::visit(Overloaded{[&](const api::SetCamera& m) { guests_.set_camera(now, id, m.range); },
                        [&](const api::SetMicrophone& m) { guests_.set_microphone(now, id, m.on); },
                        [&](const api::SetThumbnail& m) { guests_.set_thumbnail(now, id, m.rate); },
                        [&](const api::WatchTiles& m) { guests_.watch(id, api::watch_of(m)); },
                        [&](const Watch& m) { guests_.watch(id, m); }, [](const auto&) {}},
             api::decode_request(ByteView{message.bytes}.subspan(sizeof(uint32_t))).value());
}

void GuestDoor::tend(Instant now) {
  if (connections_.empty()) return;
  if (chores_.due(now)) {
    for (auto at = connections_.begin(); at != connections_.end();) {
      auto& [id, connection] = *at;
      guests_.report(now, id, connection.sctp.take_report());
      const bool over = connection.sctp.has_ended() || now - connection.heard_at > kSilence;
      if (over) guests_.disconnect(now, id);
      at = over ? connections_.erase(at) : std::next(at);
    }
  }
  while (const std::optional<guest::Outgoing> outgoing = guests_.poll_notice()) {
    const auto& [to, notice, expires, urgent] = *outgoing;
    if (const auto found = connections_.find(to); found != connections_.end())
      found->second.sctp.send({expires == kNever ? guest::reliable_channel : guest::timely_channel,
                               guest::encode(notice), expires, urgent});
  }
}

bool GuestDoor::poll_transmit(Instant now, Datagram& out) {
  if (connections_.empty() || !guests_.has_turn(now) || !poll_packet(now, out)) return false;
  guests_.count_sent(now, out.packet_bytes(), next_packet_at() <= now);
  return true;
}

// The connections take turns.
bool GuestDoor::poll_packet(Instant now, Datagram& out) {
  auto at = connections_.upper_bound(served_last_);
  for (size_t tried = 0; tried < connections_.size(); ++tried, ++at) {
    if (at == connections_.end()) at = connections_.begin();
    auto& [id, connection] = *at;
    if (const auto flight = std::exchange(connection.flight, std::nullopt)) {
      guest_wire::write({connection.name, *flight}, connection.from, out);
    } else if (const Bytes packet =
                   now < connection.sctp.next_wake() ? Bytes{} : connection.sctp.poll_packet(now);
               !packet.empty()) {
      guest_wire::write({connection.name, packet}, connection.from, out);
    } else {
      continue;
    }
    served_last_ = id;
    return true;
  }
  return false;
}

Instant GuestDoor::next_packet_at() const {
  Instant at = kNever;
  for (const auto& [id, connection] : connections_)
    at = std::min(at, connection.flight ? kLongAgo : connection.sctp.next_wake());
  return at;
}

Instant GuestDoor::next_wake() const {
  if (connections_.empty()) return kNever;
  return std::min(chores_.next(), std::max(next_packet_at(), guests_.next_turn()));
}

}  // namespace tidemesh::lab
