#include "sim/simulated_connection.h"

namespace tidemesh::lab {
namespace {

constexpr Duration kRepeatFlightAfter = 200ms;

}  // namespace

void SimulatedConnection::handle_datagram(Instant now, const Address& from, ByteView bytes) {
  const std::optional<guest_wire::Packet> packet = guest_wire::read(bytes);
  if (!packet || packet->connection != name_) return;
  const auto* flight = get_if<guest_wire::Flight>(&packet->content);
  if (!flight) return sctp_.handle_packet(now, get<ByteView>(packet->content));
  if (flight->number == 0) checks_.handle_answer(now, from);
  if (flight->number != flight_) return;
  flight_at_ = ++flight_ < guest_wire::kFlights ? now : kNever;
  if (flight_ == guest_wire::kFlights) sctp_.connect();
}

bool SimulatedConnection::poll_transmit(Instant now, Datagram& out) {
  if (const std::optional<Address> to = checks_.poll(now)) {
    guest_wire::write({name_, guest_wire::Flight{0, target_}}, *to, out);
  } else if (now >= flight_at_) {
    flight_at_ = now + kRepeatFlightAfter;
    guest_wire::write({name_, guest_wire::Flight{flight_}}, *checks_.path(), out);
  } else if (const Bytes packet = sctp_.poll_packet(now); !packet.empty()) {
    guest_wire::write({name_, packet}, *checks_.path(), out);
  } else {
    return false;
  }
  return true;
}

Instant SimulatedConnection::next_wake() const {
  return std::min({checks_.next_wake(), flight_at_, sctp_.next_wake()});
}

bool SimulatedConnection::close(Datagram& alert) {
  if (flight_ < guest_wire::kFlights) return false;
  Bytes packet(webrtc::kPacketHeaderBytes);
  write_chunk(packet, webrtc::Chunk::abort, 0, [] {});
  guest_wire::write({name_, packet}, *checks_.path(), alert);
  return true;
}

}  // namespace tidemesh::lab
