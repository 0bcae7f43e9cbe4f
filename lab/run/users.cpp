#include "run/users.h"

namespace tidemesh::lab {
namespace {

// A frame's measured delay includes half of this on average.
constexpr Duration kTick = 500us;
// In the daily call that is 60,000 frames a second.
constexpr size_t kUsersPerThread = 50;

}  // namespace

Users::Users(const Scenario& scenario, const Cast& cast, std::span<const PeerIndex> peers, Fleet& fleet,
             const TrueClock& clock) {
  const size_t threads = threads_for(peers.size(), kUsersPerThread);
  while (rooms_.size() < threads) rooms_.push_back(std::make_unique<Room>(User::Desk{clock}));
  for (const PeerIndex peer : peers) {
    Room& room = *rooms_[seats_.size() % threads];
    seats_[peer] = {&room, &room.users.emplace_back(scenario, cast, peer, fleet.clock(peer),
                                                    fleet.socket(peer), room.desk)};
  }
  for (const auto& room : rooms_)
    room->ticker.emplace("users", kTick, std::bind_front(&Room::tick, room.get()));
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
