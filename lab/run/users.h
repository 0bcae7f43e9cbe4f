#pragma once

#include <poll.h>

#include "fleet/fleet.h"
#include "fleet/ticker.h"
#include "run/user.h"

namespace tidemesh::lab {

// The users of this host's peers, some dozens to a thread.
class Users {
 public:
  Users(const Scenario& scenario, const Cast& cast, std::span<const PeerIndex> peers, Fleet& fleet,
        const TrueClock& clock);

  // Calls `action(user)` while the user's own thread waits.
  template <typename Action>
  void with(PeerIndex peer, Action&& action) {
    const Seat& seat = seats_.at(peer);
    const auto held = seat.room->ticker->hold();
    action(*seat.user);
  }

  // Tells everyone a source's present id.
  void introduce(PeerIndex source, const PeerId& id);
  std::vector<Fact> take_news();
  LagHistogram lag();

 private:
  struct Room {
    User::Desk desk;
    std::deque<User> users;
    std::vector<pollfd> sockets;
    Duration looked_at{};
    std::optional<Ticker> ticker;

    void tick();
  };
  struct Seat {
    Room* room;
    User* user;
  };

  std::vector<std::unique_ptr<Room>> rooms_;
  std::map<PeerIndex, Seat> seats_;
};

}  // namespace tidemesh::lab
