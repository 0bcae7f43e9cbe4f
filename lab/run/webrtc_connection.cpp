#include "run/webrtc_connection.h"

#include "sim/guest_wire.h"
#include "webrtc/endpoint.h"

namespace tidemesh::lab {
namespace {

using guest_wire::fill;

constexpr Duration kHandshakePoll = 20ms;
constexpr uint16_t kBindingSuccess = 0x0101;

}  // namespace

WebrtcConnection::WebrtcConnection(const Invitation& invitation, const webrtc::Certificate& certificate,
                                   const guest::Door& door, uint64_t seed)
    : PeerConnection(door),
      random_(seed),
      deadline_(invitation.deadline),
      username_(webrtc::ufrag_for(seed, door.via.empty() ? std::nullopt : std::optional{door.run}) + ":page"),
      password_(webrtc::Endpoint::password_of(invitation.secret)),
      fingerprint_(certificate.fingerprint()),
      dtls_(certificate, webrtc::Dtls::Role::client) {}

void WebrtcConnection::handle_datagram(Instant now, const Address& from, ByteView bytes) {
  if (Reader in{bytes}; webrtc::read16(in) == kBindingSuccess) {
    checks_.handle_answer(now, from);
  } else if (from == checks_.path()) {
    const std::vector<Bytes> packets = dtls_.open(bytes);
    if (!sctp_ && dtls_.is_established()) sctp_.emplace(deadline_);
    for (const Bytes& packet : packets) sctp_->handle_packet(packet);
  }
  handshake_at_ = is_reached() && !sctp_ ? now : kNever;
}

Bytes WebrtcConnection::write_check() {
  webrtc::Check check{username_};
  for (uint8_t& byte : check.transaction) byte = static_cast<uint8_t>(random_());
  return webrtc::write_check(check, password_);
}

bool WebrtcConnection::poll_transmit(Instant now, Datagram& out) {
  if (const std::optional<Address> to = checks_.poll(now)) return fill(out, *to, write_check());
  if (now >= handshake_at_) {
    handshake_at_ = now + kHandshakePoll;
    return fill(out, *checks_.path(), dtls_.poll_handshake());
  }
  return sctp_ && sctp_->has_packet() && fill(out, *checks_.path(), dtls_.seal(sctp_->take_packet()));
}

Instant WebrtcConnection::next_wake() const {
  return sctp_ && sctp_->has_packet() ? kLongAgo : std::min(checks_.next_wake(), handshake_at_);
}

bool WebrtcConnection::close(Datagram& alert) { return sctp_ && fill(alert, *checks_.path(), dtls_.close()); }

}  // namespace tidemesh::lab
