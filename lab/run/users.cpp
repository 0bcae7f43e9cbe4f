#include "run/users.h"

#include "run/usrsctp_association.h"

namespace tidemesh::lab {
namespace {

// A frame's measured delay includes half of this on average.
constexpr Duration kTick = 500us;
// In the daily call that is 60,000 frames a second.
constexpr size_t kUsersPerThread = 50;
constexpr Duration kGuestsTick = 1ms;
constexpr size_t kGuestsPerThread = 20;

}  // namespace

Users::Users(const Scenario& scenario, const Cast& cast, std::span<const PeerIndex> peers, Fleet& fleet,
             Switch& network, const TrueClock& clock) {
  std::vector<PeerIndex> members, guests;
  for (const PeerIndex peer : peers) (cast.peers[peer].guest ? guests : members).push_back(peer);
  seat(members, kUsersPerThread, clock, [&](Room& room, PeerIndex peer) {
    return &room.users.emplace_back(scenario, cast, peer, fleet.clock(peer), fleet.socket(peer), room.desk);
  });
  seat(guests, kGuestsPerThread, clock, [&](Room& room, PeerIndex peer) {
    return &room.guests.emplace_back(scenario, cast, peer, network.sockets_of(peer), room.desk);
  });
  for (const auto& room : rooms_) {
    if (room->guests.empty()) {
      room->ticker.emplace("users", kTick, std::bind_front(&Room::tick, room.get()));
    } else {
      room->ticker.emplace("guests", kGuestsTick, std::bind_front(&Room::tick_guests, room.get()));
    }
  }
}

void Users::seat(std::span<const PeerIndex> peers, size_t per_thread, const TrueClock& clock,
                 const auto& add_to) {
  const size_t threads = std::min(threads_for(peers.size(), per_thread), peers.size());
  for (size_t first = 0; first < threads; ++first) {
    Room& room = *rooms_.emplace_back(std::make_unique<Room>(User::Desk{clock}));
    for (size_t i = first; i < peers.size(); i += threads) seats_[peers[i]] = {&room, add_to(room, peers[i])};
  }
}

void Users::Room::tick_guests() {
  UsrsctpAssociation::handle_timeouts(api_now());
  const Duration now = desk.clock.now();
  for (GuestUser& guest : guests) guest.tend(now);
}

void Users::Room::tick() {
  const Duration now = desk.clock.now();
  sockets.clear();
  for (User& user : users) {
    user.tend(now);
    sockets.push_back({user.fd(), POLLIN});
  }
  const Duration since = std::exchange(looked_at, desk.clock.now());
  poll(sockets.data(), sockets.size(), 0);
  for (size_t i = 0; i < users.size(); ++i) {
    if (sockets[i].revents) users[i].read(since);
  }
}

void Users::introduce(PeerIndex source, const PeerId& id) {
  for (const auto& room : rooms_) {
    const auto held = room->ticker->hold();
    room->desk.sources[source] = id;
    for (User& user : room->users) user.renew_watch();
    for (GuestUser& guest : room->guests) guest.renew_watch();
  }
}

std::vector<Fact> Users::take_news() {
  std::vector<Fact> news;
  for (const auto& room : rooms_) {
    const auto held = room->ticker->hold();
    std::ranges::move(std::exchange(room->desk.news, {}), std::back_inserter(news));
  }
  return news;
}

LagHistogram Users::lag() {
  LagHistogram lag;
  for (const auto& room : rooms_) {
    const auto held = room->ticker->hold();
    lag.merge(room->desk.lag);
  }
  return lag;
}

}  // namespace tidemesh::lab
