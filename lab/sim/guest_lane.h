#pragma once

#include "roaming/lane.h"
#include "sim/peer_connections.h"

namespace tidemesh::lab {

// Holds a lab guest's connection for a roaming::Lane, as web/src/guest/lane.ts does for the page.
class GuestLane {
 public:
  GuestLane(PeerConnections& connections, guest::Door to, Duration deadline)
      : door_(std::move(to)), connections_(connections), deadline_(deadline) {}

  void read(Instant now);
  void tick(Instant now);
  void send(Instant now, const guest::Publish& frame, PeerConnection& main_line, Duration its_silence);
  void make_up(Instant now, const stripe::Shortfall& shortfall, PeerConnection& main_line);
  void load(Instant now, size_t packets);
  void extend(Duration extension) { rules_ = roaming::Lane{extension}; }
  void set_door(guest::Door latest) { door_ = std::move(latest); }
  void restart(const guest::Door& latest);

  std::optional<guest::LaneTerms> terms;

 private:
  void send(Instant now, PeerConnection& by, Bytes message) const;
  void send(Instant now, std::vector<Bytes> symbols, PeerConnection& main_line, Duration its_silence) const;
  void ping(Instant now) const;

  guest::Door door_;
  PeerConnections& connections_;
  const Duration deadline_;
  roaming::Lane rules_;
  std::shared_ptr<PeerConnection> connection_;
  bool opened_ = false;
  Instant answered_at_ = kLongAgo;
};

}  // namespace tidemesh::lab
