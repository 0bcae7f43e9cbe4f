#pragma once

#include "base/datagram.h"
#include "sim/ice_checks.h"
#include "webrtc/sctp_chunk.h"

namespace tidemesh::lab {

// A browser's RTCPeerConnection to one node, with no socket. `sim` and `run` each have their own kind, and
// share all that a guest does above it.
class PeerConnection {
 public:
  explicit PeerConnection(const guest::Door& door) : checks_(door) {}
  virtual ~PeerConnection() = default;

  // For the page.

  bool is_reached() const { return checks_.path().has_value(); }
  virtual bool is_open() const = 0;
  virtual bool has_ended() const = 0;
  // Of the browser's own certificate.
  virtual Key fingerprint() const = 0;
  // Only once it is open.
  virtual void send(webrtc::Message message) = 0;
  virtual std::optional<webrtc::Message> poll_message() = 0;
  virtual size_t buffered_bytes() const = 0;
  // Looks for a path again, and keeps all else.
  void restart(const guest::Door& door) { checks_.restart(door); }

  // For PeerConnections.

  virtual void handle_datagram(Instant now, const Address& from, ByteView bytes) = 0;
  virtual bool poll_transmit(Instant now, Datagram& out) = 0;
  virtual Instant next_wake() const = 0;
  // False if there is nobody to tell.
  virtual bool close(Datagram& alert) = 0;

 protected:
  IceChecks checks_;
};

}  // namespace tidemesh::lab
