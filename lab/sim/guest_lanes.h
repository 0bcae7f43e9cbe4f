#pragma once

#include "roaming/lanes.h"
#include "sim/peer_connections.h"

namespace tidemesh::lab {

// Holds a lab guest's connections for a roaming::Lanes, as web/src/guest/lanes.ts does for the page.
class GuestLanes {
 public:
  GuestLanes(PeerConnections& connections, guest::Door to, Duration deadline)
      : door_(std::move(to)), connections_(connections), deadline_(deadline) {}

  void read(Instant now);
  void tick(Instant now);
  void send(Instant now, const guest::Publish& frame, PeerConnection& main_line, Duration its_silence);
  void set_door(guest::Door latest) { door_ = std::move(latest); }
  void restart(const guest::Door& latest);

  std::optional<guest::LaneTerms> terms;

 private:
  struct Lane {
    std::shared_ptr<PeerConnection> connection;
    bool opened = false;
  };

  void send(Instant now, PeerConnection& by, const guest::Request& request) const;

  guest::Door door_;
  PeerConnections& connections_;
  const Duration deadline_;
  roaming::Lanes rules_;
  std::array<Lane, roaming::Lanes::kMost> lanes_;
  std::array<Instant, roaming::Lanes::kMost> answered_at_;
};

}  // namespace tidemesh::lab
