#pragma once

#include "base/random.h"
#include "run/usrsctp_association.h"
#include "sim/peer_connection.h"
#include "webrtc/dtls.h"
#include "webrtc/stun.h"
#include "wire/invitation.h"

namespace tidemesh::lab {

// To a real node, by ICE, DTLS and SCTP.
class WebrtcConnection : public PeerConnection {
 public:
  WebrtcConnection(const Invitation& invitation, const webrtc::Certificate& certificate,
                   const guest::Door& door, uint64_t seed);

  bool is_open() const override { return sctp_ && sctp_->is_open(); }
  bool has_ended() const override { return dtls_.has_failed() || (sctp_ && sctp_->has_ended()); }
  Key fingerprint() const override { return fingerprint_; }
  void send(webrtc::Message message) override { sctp_->send(std::move(message)); }
  std::optional<webrtc::Message> poll_message() override { return sctp_->poll_message(); }
  size_t buffered_bytes() const override { return sctp_->buffered_bytes(); }

  void handle_datagram(Instant now, const Address& from, ByteView bytes) override;
  bool poll_transmit(Instant now, Datagram& out) override;
  Instant next_wake() const override;
  bool close(Datagram& alert) override;

 private:
  Bytes write_check();

  Random random_;
  const Duration deadline_;
  const std::string username_;
  const std::string password_;
  const Key fingerprint_;
  webrtc::Dtls dtls_;
  Instant handshake_at_ = kNever;
  std::optional<UsrsctpAssociation> sctp_;
};

}  // namespace tidemesh::lab
