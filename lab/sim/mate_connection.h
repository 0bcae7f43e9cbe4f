#pragma once

#include "sim/browser_sctp.h"
#include "sim/guest_wire.h"
#include "sim/peer_connection.h"

namespace tidemesh::lab {

// A simulated RTCPeerConnection to another guest of a pod, in `sim` and `run` alike. It learns its outside
// address from an open member by real STUN, and once it has the other end's, both go through ICE, DTLS and
// SCTP's opening. It has a browser's window.
class MateConnection : public PeerConnection {
 public:
  // `host` is the door of the pod's host. It asks all the `reflectors`, and goes by the first answer.
  MateConnection(const guest::Door& host, std::vector<Address> reflectors, uint32_t name);

  // What the other end needs: once, as soon as it is known.
  std::optional<Bytes> poll_signal() { return std::exchange(signal_, std::nullopt); }
  void connect(ByteView signal);
  // The least of its checks', as a browser's statistics give it.
  Duration rtt() const { return rtt_; }
  // Whether anything has come since the last call.
  bool poll_news() { return std::exchange(has_news_, false); }

  bool is_open() const override { return sctp_.is_open(); }
  bool has_ended() const override { return false; }
  Key fingerprint() const override { return guest_wire::fingerprint_of(name_); }
  void send(webrtc::Message message) override;
  std::optional<webrtc::Message> poll_message() override { return sctp_.poll_message(); }
  size_t buffered_bytes() const override { return sctp_.buffered_bytes(); }

  void handle_datagram(Instant now, const Address& from, ByteView bytes) override;
  bool poll_transmit(Instant now, Datagram& out) override;
  Instant next_wake() const override { return wake_at_; }
  bool close(Datagram&) override { return false; }

 private:
  bool poll_packet(Instant now, Datagram& out);
  void answer_opening(ByteView packet);

  Instant wake_at_ = kLongAgo;
  bool has_news_ = false;
  const uint32_t name_;
  const std::vector<Address> reflectors_;
  size_t asked_ = 0;
  bool is_reflected_ = false;
  std::optional<Bytes> signal_;
  std::optional<Address> mate_;
  uint32_t mates_name_ = 0;

  uint8_t flight_ = 0;
  Instant flight_at_ = kLongAgo;
  Instant flight_sent_at_;
  Duration rtt_ = Duration::max();
  std::vector<guest_wire::Flight> owed_flights_;
  Bytes owed_packet_;
  BrowserSctp sctp_;
};

}  // namespace tidemesh::lab
