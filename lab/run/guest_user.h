#pragma once

#include "fleet/guest_sockets.h"
#include "run/user.h"
#include "sim/application.h"
#include "sim/browser.h"
#include "webrtc/dtls.h"

namespace tidemesh::lab {

// A guest in a run on real processes: the simulator's page and application, in real time and over real
// WebRTC.
class GuestUser {
 public:
  GuestUser(const Scenario& scenario, const Cast& cast, PeerIndex peer, GuestSockets& sockets,
            User::Desk& desk);

  // Without an invitation, it opens the link that it had.
  void open_page(Disk disk, std::string_view invitation);
  // Carries out a cue about its camera, what it watches or its end, and ignores any other.
  void apply(const Cue::What& cue);
  void set_frozen(bool frozen) { frozen_ = frozen; }
  // For when Desk::sources has changed.
  void renew_watch();
  void hang_up();

  // Takes a turn, if it has anything to do.
  void tend(Duration now);
  // What it has noted since the last call.
  PeerLog take_notes() { return std::exchange(notes_, {}); }

 private:
  void take_turn(std::span<const GuestSockets::Packet> received);
  Duration true_time();

  const PeerIndex peer_;
  const PeerSpec& spec_;
  const WrongClock clock_;
  GuestSockets& sockets_;
  User::Desk& desk_;
  Random random_;
  Seed identity_;
  const webrtc::Certificate
      certificate_;  // a browser makes one for each connection, which takes milliseconds
  Invitation invitation_;
  cue::Watching watching_;
  std::optional<Watch> watch_sent_;
  bool filming_ = false;
  bool frozen_ = false;
  Duration awake_from_{};
  Duration latest_{};

  PeerLog notes_;
  const SimOptions options_;
  Application application_;
  std::optional<PeerConnections> connections_;
  std::optional<Browser> browser_;
};

}  // namespace tidemesh::lab
