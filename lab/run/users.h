#pragma once

#include <poll.h>

#include "fleet/fleet.h"
#include "fleet/switch.h"
#include "run/guest_user.h"

namespace tidemesh::lab {

// The users of this host's peers, some dozens to a thread.
class Users {
 public:
  Users(const Scenario& scenario, const Cast& cast, std::span<const PeerIndex> peers, Fleet& fleet,
        Switch& network, const TrueClock& clock);

  // Calls `action(user)` while the user's own thread waits.
  template <typename Kind = User, typename Action>
  void with(PeerIndex peer, Action&& action) {
    const Seat& seat = seats_.at(peer);
    const auto held = seat.room->ticker->hold();
    action(*get<Kind*>(seat.user));
  }
  // The same for a peer that may be a member or a guest.
  void with_either(PeerIndex peer, const auto& action) {
    holds_alternative<User*>(seats_.at(peer).user) ? with(peer, action) : with<GuestUser>(peer, action);
  }

  // Tells everyone a source's present id.
  void introduce(PeerIndex source, const PeerId& id);
  std::vector<Fact> take_news();
  LagHistogram lag();

 private:
  struct Room {
    User::Desk desk;
    std::deque<User> users;
    std::deque<GuestUser> guests;
    std::vector<pollfd> sockets;
    Duration looked_at{};
    std::optional<Ticker> ticker;

    void tick();
    void tick_guests();
  };
  struct Seat {
    Room* room;
    std::variant<User*, GuestUser*> user;
  };

  void seat(std::span<const PeerIndex> peers, size_t per_thread, const TrueClock& clock, const auto& add_to);

  std::vector<std::unique_ptr<Room>> rooms_;
  std::map<PeerIndex, Seat> seats_;
};

}  // namespace tidemesh::lab
