#pragma once

#include "sim/browser_sctp.h"
#include "sim/guest_wire.h"
#include "sim/peer_connection.h"

namespace tidemesh::lab {

// To a GuestDoor.
class SimulatedConnection : public PeerConnection {
 public:
  SimulatedConnection(const guest::Door& door, uint32_t name)
      : PeerConnection(door), name_(name), target_(door.via.empty() ? RunTag{} : door.run), sctp_(name) {}

  bool is_open() const override { return sctp_.is_open(); }
  bool has_ended() const override { return false; }
  Key fingerprint() const override { return guest_wire::fingerprint_of(name_); }
  void send(webrtc::Message message) override { sctp_.send(std::move(message)); }
  std::optional<webrtc::Message> poll_message() override { return sctp_.poll_message(); }
  size_t buffered_bytes() const override { return sctp_.buffered_bytes(); }

  void handle_datagram(Instant now, const Address& from, ByteView bytes) override;
  bool poll_transmit(Instant now, Datagram& out) override;
  Instant next_wake() const override;
  bool close(Datagram& alert) override;

 private:
  const uint32_t name_;
  const RunTag target_;
  BrowserSctp sctp_;
  uint8_t flight_ = 0;
  Instant flight_at_ = kNever;
};

}  // namespace tidemesh::lab
