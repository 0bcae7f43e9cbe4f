#pragma once

#include <variant>

#include "base/datagram.h"
#include "guest/messages.h"
#include "webrtc/sctp.h"

// What passes between a simulated guest and a node: the real messages over the real SCTP. ICE and DTLS are
// stood in for by their round trips and their bytes, since OpenSSL has a clock and dice of its own.
namespace tidemesh::lab::guest_wire {

// STUN's, and DTLS's two. The node sends each flight back as it came.
inline constexpr uint8_t kFlights = 3;

struct Flight {
  uint8_t number = 0;
  RunTag target{};  // of a check for a member behind a NAT
};
struct Packet {
  uint32_t connection = 0;  // the guest's name for it
  std::variant<Flight, ByteView> content;
};

// False if there are no bytes.
bool fill(Datagram& out, const Address& to, ByteView bytes);
void write(const Packet& packet, const Address& to, Datagram& out);
// Nothing if it was altered on its way.
std::optional<Packet> read(ByteView bytes);

// In place of the fingerprint of the guest's certificate.
Key fingerprint_of(uint32_t connection);

// A full packet, with which each end begins.
inline Bytes padding() { return Bytes(webrtc::kMaxFragmentBytes, 0xff); }

// As far as a simulated guest reads them.
std::optional<guest::Notice> decode_notice(ByteView bytes);

}  // namespace tidemesh::lab::guest_wire
