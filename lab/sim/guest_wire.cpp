#include "sim/guest_wire.h"

#include <xxhash.h>

#include "base/check.h"
#include "webrtc/dtls.h"
#include "wire/fields.h"

namespace tidemesh::lab::guest_wire {
namespace {

constexpr size_t kStunBytes = 120;
constexpr size_t kFlightBytes = 600;
constexpr size_t kCheckBytes = sizeof(uint64_t);

std::vector<guest::Door> read_doors(Reader& in) {
  std::vector<guest::Door> doors;
  while (!in.empty()) {
    guest::Door& door = doors.emplace_back(guest::Door{RunTag{in.u32()}});
    for (std::vector<Address>* addresses : {&door.addresses, &door.via}) {
      addresses->resize(in.u8());
      for (Address& address : *addresses) address = read_address(in);
    }
  }
  return doors;
}

}  // namespace

bool fill(Datagram& out, const Address& to, ByteView bytes) {
  TM_CHECK(bytes.size() <= out.bytes.size());
  out.to = to;
  out.size = bytes.size();
  std::ranges::copy(bytes, out.bytes.begin());
  return !bytes.empty();
}

// A check, the connection, the flight's number or kFlights, padding up to DTLS's overhead, and any SCTP.
void write(const Packet& packet, const Address& to, Datagram& out) {
  const Flight* flight = get_if<Flight>(&packet.content);
  Bytes bytes(kCheckBytes);
  Writer writer{bytes};
  writer.u32(packet.connection);
  writer.u8(flight ? flight->number : kFlights);
  if (flight) writer.u32(static_cast<uint32_t>(flight->target));
  bytes.resize(flight ? (flight->number == 0 ? kStunBytes : kFlightBytes) : webrtc::Dtls::kOverheadBytes);
  if (!flight) writer.bytes(get<ByteView>(packet.content));
  const uint64_t check = XXH3_64bits(bytes.data() + kCheckBytes, bytes.size() - kCheckBytes);
  std::memcpy(bytes.data(), &check, kCheckBytes);
  fill(out, to, bytes);
}

std::optional<Packet> read(ByteView bytes) {
  Reader in{bytes};
  const uint64_t check = in.u64();
  if (bytes.size() < webrtc::Dtls::kOverheadBytes || check != XXH3_64bits(in.rest().data(), in.rest().size()))
    return std::nullopt;
  Packet packet{in.u32(), Flight{in.u8(), RunTag{in.u32()}}};
  if (get<Flight>(packet.content).number == kFlights)
    packet.content = bytes.subspan(webrtc::Dtls::kOverheadBytes);
  return packet;
}

Key fingerprint_of(uint32_t connection) {
  Key key{};
  std::memcpy(key.data(), &connection, sizeof connection);
  return key;
}

std::optional<guest::Notice> decode_notice(ByteView bytes) {
  Reader in{bytes};
  switch (in.u8()) {
    case 0: {
      guest::Greeting greeting;
      in.fill(greeting.host.key);
      greeting.host_run = RunTag{in.u32()};
      greeting.run = RunTag{in.u32()};
      greeting.doors = read_doors(in);
      return greeting;
    }
    case 1: {
      guest::Pong pong{in.u32(), read_instant(in), in.varint()};
      if (!in.empty()) pong.price = Duration{in.u32()};
      if (!in.empty()) pong.need = Rate::from_kbps(in.u16());
      if (!in.empty()) pong.least = {Duration{in.u32()}, Duration{in.u32()}};
      if (!in.empty()) pong.standby_price = 1ms * in.u8();
      if (!in.empty()) pong.took = {Duration{in.u32()}, Duration{in.u32()}};
      return pong;
    }
    case 2:
      return guest::Answer{guest::Answer::Verdict{in.u8()}};
    case 3:
      return guest::Media{{in.rest().begin(), in.rest().end()}};
    case 4:
      return guest::Target{Rate::from_kbps(in.u32()), {in.u8()}, {in.u32()}, in.u8() != 0};
    case 5:
      return guest::KeyWanted{Track{in.u8()}};
    case 7:
      return guest::Company{in.u32(), in.u8() != 0, in.u8() != 0};
    case 11: {
      guest::DrawKey draw{read_key_number(in), Duration{in.u32()}};
      draw.audience = read_audience(in);
      draw.barriers = meeting::BarrierNames::read(in);
      return draw;
    }
    case 12: {
      guest::SourceKey given;
      in.fill(given.source.key);
      given.key = MediaKey::read(in);
      return given;
    }
    case 13:
      return guest::Refer{read_doors(in)};
    case 14:
      return guest::LaneTerms{in.u64(), in.u8() != 0, in.u16() / double{UINT16_MAX}, in.u8()};
    case 16:
      return guest::HoldSpeech{in.u8() != 0};
    case 17:
      return stripe::Shortfall{in.u16(), in.u8(), in.u8()};
    case 18:
      return guest::PodWord{{in.rest().begin(), in.rest().end()}};
    case 19:
      return guest::LoadWanted{in.u8()};
    default:
      return std::nullopt;
  }
}

}  // namespace tidemesh::lab::guest_wire
